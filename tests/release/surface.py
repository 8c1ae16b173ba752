"""Prints, as JSON, every command, option, public name and parameter of the interpreter's `medoid`."""

import inspect
import json
import typing

import click

import medoid
from medoid.cli import main


def commands(command, path):
    yield path
    for parameter in command.params:
        for name in (*parameter.opts, *parameter.secondary_opts) * isinstance(parameter, click.Option):
            yield f"{path} {name}"
    if isinstance(command, click.Group):
        context = click.Context(command)
        for name in command.list_commands(context):
            yield from commands(command.get_command(context, name), f"{path} {name}")


def names(value, path):
    yield path
    if inspect.isfunction(value):
        for place, (name, parameter) in enumerate(inspect.signature(value).parameters.items()):
            by_name = parameter.kind in (parameter.KEYWORD_ONLY, parameter.VAR_KEYWORD)
            yield f"{path}({name})" if by_name else f"{path}({place}: {name})"
            if typing.get_origin(parameter.annotation) is typing.Unpack:
                (options,) = typing.get_args(parameter.annotation)
                yield from (f"{path}({each})" for each in options.__annotations__)
    elif inspect.isclass(value):
        for name in (name for name in dir(value) if name == "__init__" or not name.startswith("_")):
            yield from names(getattr(value, name), f"{path}.{name}")


if __name__ == "__main__":
    public = [each for name in medoid.__all__ for each in names(getattr(medoid, name), name)]
    print(json.dumps([*commands(main.medoid, "medoid"), *public]))
