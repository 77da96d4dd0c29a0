"""Starts the HTTP server from a coordinator's config."""

import tomllib
from pathlib import Path

import msgspec
import uvicorn
from fastapi import FastAPI

from hushgrid.console.settings import HttpConfig, split_listen


def serve(path: Path) -> None:
    http = msgspec.convert(tomllib.loads(path.read_text())["http"], HttpConfig)
    app = FastAPI(openapi_url=None)
    app.get("/healthz")(lambda: {"alive": True})
    host, port = split_listen(http.listen)
    uvicorn.run(app, host=host, port=port, log_level="warning")
