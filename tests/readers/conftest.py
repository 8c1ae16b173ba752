import logging

import pytest

from medoid.readers import web_files


@pytest.fixture
def in_own_folder(tmp_path, monkeypatch, caplog):
    monkeypatch.chdir(tmp_path)
    caplog.set_level(logging.INFO)


@pytest.fixture(autouse=True)
def retries_without_waiting(monkeypatch):
    monkeypatch.setattr(web_files, "RETRY", web_files.RETRY.new(backoff_factor=0))
