"""Starts the HTTP server from a node's config, and follows changes to that config's tokens and names."""

import logging
import os
import socket
import ssl
import threading
import time
from pathlib import Path

import uvicorn
from starlette.types import ASGIApp

from hushgrid.console.access import Keyring
from hushgrid.console.app import build_app
from hushgrid.console.board import POLL_S, Board
from hushgrid.console.connections import Server
from hushgrid.console.events.ven import start_ven
from hushgrid.console.members.app import Copy, build_members_app
from hushgrid.console.members.public import PublicPage
from hushgrid.console.served import load_served_config
from hushgrid.console.settings import HttpConfig, parse_http, split_listen
from hushgrid.ledger.audit.location import open_audit_reader
from hushgrid.ledger.signer import Signer
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.errors import BadInput
from hushgrid.system.files import Watch
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import allow_open_files

_BACKLOG = 4096

_log = logging.getLogger(__name__)


def serve(path: Path) -> None:
    watch = Watch(path)
    config = load_served_config(path)
    http = parse_http(config.http, path)
    log_to_stderr(f"console-{config.number}", config.log_level)
    cert_file, key_file = _tls_files(http, path)
    allow_open_files()
    listener = _listen(http, path)
    threading.excepthook = _crash
    keyring = Keyring(http.tokens)
    app, board = _start(config, keyring, http)
    if http.ven:
        start_ven(board, http.ven, path)
    threading.Thread(target=_follow_config, args=(path, watch, keyring, board), daemon=True).start()
    _log.info("the console is at %s", http.url)
    settings = uvicorn.Config(
        app,
        ssl_certfile=cert_file,
        ssl_keyfile=key_file,
        timeout_graceful_shutdown=1,
        lifespan="off",
        ws="none",
        server_header=False,
        access_log=False,  # a sign-in link has a token in it
        log_config=None,
        log_level="error",
    )
    Server(settings, listener).run()


def _start(
    config: CoordinatorConfig | AuditorConfig, keyring: Keyring, http: HttpConfig
) -> tuple[ASGIApp, Board | None]:
    if isinstance(config, AuditorConfig):
        copy = Copy(open_audit_reader(config.log, config.timetable))
        threading.Thread(target=copy.follow, daemon=True).start()
        return build_members_app(copy, keyring, http, _public_page(config, http, copy)), None
    if http.members_page:
        raise BadInput("[http] members_page is for an auditor's config, since the operator must not write it")
    board = Board(config)
    board.names = http.names
    board.start()
    return build_app(board, keyring, http), board


def _public_page(config: AuditorConfig, http: HttpConfig, copy: Copy) -> PublicPage | None:
    if not http.members_page:
        return None
    reader, directory = open_audit_reader(config.log, config.timetable), Signer.from_files(config).directory
    title = http.names.get("market", "Your energy cooperative")
    page = PublicPage(reader, copy.intervals, directory, config.timetable, title)
    threading.Thread(target=page.follow, daemon=True).start()
    return page


def _listen(http: HttpConfig, path: Path) -> socket.socket:
    host, port = split_listen(http.listen)
    try:
        return socket.create_server(
            (host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET, backlog=_BACKLOG
        )
    except OSError as error:
        raise BadInput(f"{path}: [http] can't listen on {http.listen}: {error.strerror}") from error


def _tls_files(http: HttpConfig, path: Path) -> tuple[Path, Path] | tuple[None, None]:
    if http.cert_file is None or http.key_file is None:
        return None, None
    files = path.parent / http.cert_file, path.parent / http.key_file
    try:
        ssl.create_default_context(ssl.Purpose.CLIENT_AUTH).load_cert_chain(*files, password="")
    except OSError as error:
        message = f"{path}: [http] cert_file and key_file must be a PEM certificate and its key: {error}"
        raise BadInput(message) from error
    return files


def _follow_config(path: Path, watch: Watch, keyring: Keyring, board: Board | None) -> None:
    while True:
        time.sleep(POLL_S)
        if watch.changed():
            try:
                http = parse_http(load_served_config(path).http or {}, path)
            except BadInput as error:
                _log.error("the tokens stay as they were: %s", error)
                continue
            keyring.tokens = http.tokens
            if board:
                board.names = http.names


def _crash(failure: threading.ExceptHookArgs) -> None:
    """A console whose poller has died would show old news as current. Its node starts another."""
    _log.critical("a thread of the console failed", exc_info=failure.exc_value)
    os._exit(1)
