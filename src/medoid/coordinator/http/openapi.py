"""Describe the route table as OpenAPI 3.1."""

import inspect
import re
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from medoid.api import headers
from medoid.api.jobs import ARROW, Failure
from medoid.coordinator.http.routes import Route

_SCHEMAS = "#/components/schemas/"
_JSON = "application/json"


def describe(routes: Sequence[Route]) -> dict[str, Any]:
    kinds = list(
        {kind: None for route in routes for kind in (Failure, route.query, route.body, route.reply) if kind}
    )
    references, components = msgspec.json.schema_components(kinds, ref_template=_SCHEMAS + "{name}")
    schemas = dict(zip(kinds, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schemas, components)
    return {
        "openapi": "3.1.0",
        "info": {"title": "medoid", "version": version("medoid")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(route: Route, schemas: dict[Any, Any], components: dict[str, Any]) -> dict[str, Any]:
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in re.findall(r"{(\w+)}", route.path)
    ]
    if route.query:
        query = components[schemas[route.query]["$ref"].removeprefix(_SCHEMAS)]
        parameters += [
            {"name": name, "in": "query", "required": name in query["required"], "schema": schema}
            for name, schema in query["properties"].items()
        ]
    if route.fenced:
        parameters.append(_header(headers.REQUEST, f"A recent reply's {headers.NOW}, a dot, and a new ID."))
    if "{collection}" in route.path or hasattr(route.body, "collection"):
        parameters.append(_header(headers.COLLECTION, "The collection's uid."))
    reply = {"content": {_JSON: {"schema": schemas[route.reply]}}} if route.reply else {}
    operation = {
        "operationId": "_".join([route.method.lower(), *re.findall(r"\w+", route.path.removeprefix("/v1"))]),
        "description": inspect.getdoc(route.handler) or "",
        "security": [{"token": [route.role]}],
        "parameters": parameters,
        "responses": {
            "200": {"description": "Success", **reply},
            "default": {"description": "A refusal", "content": {_JSON: {"schema": schemas[Failure]}}},
        },
    }
    if route.body:
        content = {_JSON: {"schema": schemas[route.body]}, **({ARROW: {}} if route.bulk else {})}
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def _header(name: str, description: str) -> dict[str, Any]:
    return {"name": name, "in": "header", "description": description, "schema": {"type": "string"}}
