"""The routes under /cenotaph/v1, as a WSGI application."""

import hmac
import json
import logging
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from http import HTTPStatus
from socketserver import ThreadingMixIn
from typing import Any, Generic, TypeVar
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from ._http import bearer_token
from ._ids import checked
from ._local import Local
from ._pages import PAGE_ROWS, page_of
from .errors import CenotaphError, Refused
from .service import Service
from .tables import UnlistedTables
from .unfenced import AttestedService, CountedService, EraseRequest, Unfenced

Tx = TypeVar("Tx")
Wsgi = Callable[[dict[str, Any], Callable[..., Any]], Iterable[bytes]]
_Answer = tuple[int, Mapping[str, Any]]

_PREFIX = "/cenotaph/v1/"
_MAX_BODY_BYTES = 16 << 20
_LOG = logging.getLogger("cenotaph")


@dataclass(frozen=True)
class TestRoutes(Generic[Tx]):
    """What `cenotaph check-service` needs. Never give it to a deployment that has real data.

    `fill` adds a row for the subject to every table, and `count` counts the rows as the service
    would show them. `backup` copies the whole database, and `restore` puts the copy back.
    """

    __test__ = False

    fill: Callable[[Tx, str], object]
    count: Callable[[Tx, str], int]
    backup: Callable[[], object]
    restore: Callable[[], object]


class _BadRequest(Exception):
    pass


def application(
    service: Service[Tx] | Unfenced,
    token: str,
    app: Wsgi | None = None,
    test: TestRoutes[Tx] | None = None,
) -> Wsgi:
    """Answers the hubs, which must show `token`, and hands every other path to `app`."""
    if not token or not token.strip():
        raise ValueError("The hubs' token must not be empty")
    expected = f"Bearer {bearer_token(token)}".encode()

    def handle(environ: dict[str, Any], start_response: Callable[..., Any]) -> Iterable[bytes]:
        path = environ.get("PATH_INFO", "")
        if app is not None and not path.startswith(_PREFIX):
            return app(environ, start_response)
        shown = environ.get("HTTP_AUTHORIZATION", "").encode("latin-1")
        if hmac.compare_digest(shown, expected):
            status, answer = _answer(service, test, environ)
        else:
            status, answer = 401, {"detail": "Send the service's bearer token"}
        body = json.dumps(answer).encode()
        headers = [("Content-Type", "application/json"), ("Content-Length", str(len(body)))]
        start_response(f"{status} {HTTPStatus(status).phrase}", headers)
        return [body]

    return handle


def serve(app: Wsgi, port: int, host: str = "127.0.0.1") -> None:
    """Runs an application for ever, without TLS. In production, use your own WSGI server."""

    class Server(ThreadingMixIn, WSGIServer):
        daemon_threads = True
        request_queue_size = 128

    class Handler(WSGIRequestHandler):
        def log_message(self, format: str, *args: Any) -> None:
            """A hub calls every second."""

    with make_server(host, port, app, Server, Handler) as server:
        server.serve_forever()


def _answer(
    service: Service[Tx] | Unfenced, test: TestRoutes[Tx] | None, environ: dict[str, Any]
) -> _Answer:
    method, path = environ["REQUEST_METHOD"], environ.get("PATH_INFO", "")
    try:
        if (method, path) == ("GET", _PREFIX + "state"):
            return 200, service.answer_state()
        if method != "POST" or not path.startswith(_PREFIX):
            return 404, {"detail": "There is no such call"}
        call, body = path.removeprefix(_PREFIX), _body(environ)
        if not isinstance(service, Service):
            return _unfenced(service, call, body)
        if test is not None and call.startswith("test/"):
            return _test(service, test, call, body)
        return _hub(service, call, body)
    except _BadRequest as error:
        return 400, {"detail": str(error)}
    except UnlistedTables as error:
        _LOG.error("%s", error)
        return 422, {"detail": str(error), "unlisted": error.tables}
    except Exception as error:
        # An error can quote an address that the service was given.
        quotable = path != _PREFIX + "resolve" and not isinstance(service, AttestedService)
        _LOG.error("%s %s failed with %s", method, path, type(error).__name__, exc_info=quotable)
        # With no fence, a deletion that failed here may yet happen, and 504 tells the hub so.
        may_go_on = path == _PREFIX + "erase" and not isinstance(service, Service)
        return (504 if may_go_on else 500), {"detail": "The call failed. See the service's log"}


def _hub(service: Service[Tx], call: str, body: Any) -> _Answer:
    if call == "erase":
        targets = [
            (_subject(_field(target, "subject", str)), _number(target, "generation"))
            for target in _field(body, "targets", list)
        ]
        expect, mark, progress = (_field(body, n, str) for n in ("expect", "mark", "progress"))
        local = None if body.get("local") is None else _local(body["local"])
        limit = _number(body, "limit")
        expiring = {one["subject"] for one in body["targets"] if one.get("expire") is True}
        results = service.answer_erase(expect, mark, progress, limit, targets, local, expiring)
        return (409, {"detail": "The mark is another"}) if results is None else (200, results)
    if call == "count":
        return 200, service.answer_count([_subject(s) for s in _field(body, "subjects", list)])
    found = None
    if call == "export":
        subject = _subject(_field(body, "subject", str))
        found = service.answer_export(subject, _field(body, "cursor", str))
    elif call == "resolve":
        found = service.answer_resolve(_field(body, "kind", str), _field(body, "value", str))
    elif call == "identifiers":
        found = service.answer_identifiers(_subject(_field(body, "subject", str)))
    return (404, {"detail": "There is no such call"}) if found is None else (200, found)


def _local(given: Any) -> Local:
    return Local(
        _number(given, "epoch"),
        _number(given, "guarded"),
        _field(given, "server", str) if "server" in given else None,
        _number(given, "from") if "from" in given else None,
    )


def _unfenced(service: Unfenced, call: str, body: Any) -> _Answer:
    if call == "erase":
        limit = _number(body, "limit")
        requests = [_request(target) for target in _field(body, "targets", list)]
        return 200, {"results": [service.answer_one(request, limit) for request in requests]}
    if call == "export" and service.export:
        subject = _subject(_field(body, "subject", str))
        return 200, page_of(service.export(subject, _field(body, "cursor", str), PAGE_ROWS))
    if isinstance(service, CountedService):
        if call == "count":
            subjects = [_subject(one) for one in _field(body, "subjects", list)]
            return 200, {"results": [{"rows": int(service.count(one))} for one in subjects]}
        if call == "test/write" and service.test_write:
            service.test_write(_subject(_field(body, "subject", str)))
            return 200, {}
    return 404, {"detail": "There is no such call"}


def _request(target: Any) -> EraseRequest:
    subject = _subject(_field(target, "subject", str))
    return EraseRequest(subject, _number(target, "generation"), target.get("identifiers", {}))


def _test(service: Service[Tx], test: TestRoutes[Tx], call: str, body: Any) -> _Answer:
    try:
        if call == "test/write":
            subject = _subject(_field(body, "subject", str))
            claim, hold_s = {subject: _number(body, "generation")}, _number(body, "hold_ms") / 1000
            with service.write_and_pause(claim, lambda: time.sleep(hold_s)) as tx:
                test.fill(tx, subject)
        elif call == "test/read":
            subject = _subject(_field(body, "subject", str))
            return 200, {
                "rows": service.read(subject, lambda tx: test.count(tx, subject)).value or 0
            }
        elif call == "test/backup":
            test.backup()
        elif call == "test/restore":
            test.restore()
        else:
            return 404, {"detail": "There is no such call"}
    except CenotaphError as error:
        return (409 if isinstance(error, Refused) else 503), {"detail": str(error)}
    return 200, {}


def _body(environ: dict[str, Any]) -> Any:
    try:
        length = int(environ.get("CONTENT_LENGTH") or 0)
        if not 0 <= length <= _MAX_BODY_BYTES:
            raise _BadRequest("The body may have at most 16 MiB")
        return json.loads(environ["wsgi.input"].read(length) or b"{}")
    except ValueError:
        raise _BadRequest("The body is not JSON") from None


def _field(body: Any, name: str, kind: type) -> Any:
    if not isinstance(body, dict) or type(body.get(name)) is not kind:
        raise _BadRequest(f'"{name}" is missing, or of the wrong type')
    return body[name]


def _number(body: Any, name: str) -> int:
    number: int = _field(body, name, int)
    if number < 0:
        raise _BadRequest(f'"{name}" is negative')
    return number


def _subject(value: object) -> str:
    try:
        return checked(value)
    except ValueError as error:
        raise _BadRequest(str(error)) from None
