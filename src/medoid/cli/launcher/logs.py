"""Logs as one JSON object a line."""

import contextlib
import datetime
import json
import logging
import logging.handlers
import os
from pathlib import Path

from medoid.net.hangups import worth_logging

_FILE_BYTES = 2 << 20  # and one older file is kept
_LONGEST_MESSAGE = 4000
_STANDARD = {*vars(logging.makeLogRecord({})), "message"}


class JsonLines(logging.Formatter):
    def __init__(self, process: str) -> None:
        super().__init__()
        self._process = process

    def format(self, record: logging.LogRecord) -> str:
        moment = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        line = {
            "time": moment.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process,
            "logger": record.name,
            "message": record.getMessage()[:_LONGEST_MESSAGE],
            **{name: value for name, value in vars(record).items() if name not in _STANDARD},
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


class _RotatingFile(logging.handlers.RotatingFileHandler):
    """Takes standard error along, so that a crash in native code is in the log too."""

    def _open(self):  # type: ignore[no-untyped-def]
        stream = super()._open()
        for descriptor in (1, 2):
            os.dup2(stream.fileno(), descriptor)
        return stream


def last_words(log: Path) -> str:
    lines = log.read_text(errors="replace").splitlines() if log.exists() else []
    with contextlib.suppress(ValueError, LookupError, TypeError):
        return str(json.loads(lines[-1])["message"])
    return "".join(lines[-1:])


def start_logging(process: str, file: Path | None = None) -> None:
    """Log to `file`, or else to standard error."""
    handler = _RotatingFile(file, maxBytes=_FILE_BYTES, backupCount=1) if file else logging.StreamHandler()
    handler.setFormatter(JsonLines(process))
    handler.addFilter(worth_logging)
    logging.basicConfig(level=os.environ.get("MEDOID_LOG", "info").upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
    logging.raiseExceptions = False  # a full disk costs log lines and nothing else
