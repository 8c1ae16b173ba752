"""The manual names every command and every option."""

import re
from pathlib import Path

import click

from medoid.cli.main import medoid as program

DOCS = Path(__file__).parents[2] / "docs"


def commands(command, path=()):
    if isinstance(command, click.Group):
        context = click.Context(command)
        for name in command.list_commands(context):
            yield from commands(command.get_command(context, name), (*path, name))
    else:
        yield " ".join(path), command


def test_the_page_on_the_command_line_lists_every_command():
    page, names = (DOCS / "cli.md").read_text(), dict(commands(program))
    assert "snapshot create" in names
    assert [name for name in names if not re.search(f"`{name}[` ]", page)] == []


def test_some_page_names_each_option():
    named = {
        word for page in DOCS.glob("*.md") for word in re.findall(r"(?<![\w-])-[\w-]+", page.read_text())
    }
    options = [
        (name, option.opts[0])
        for name, command in commands(program)
        for option in command.params
        if isinstance(option, click.Option) and not option.hidden
    ]
    assert ("select", "--min-gain") in options
    assert [(name, option) for name, option in options if option not in named] == []
