"""The web page and its assets. The charting library comes from the installed `plotly` package."""

from importlib.util import find_spec
from pathlib import Path

from fastapi import APIRouter, HTTPException, Request
from fastapi.responses import FileResponse, HTMLResponse

_STATIC = Path(__file__).with_name("static")
_PLOTLY = "plotly.min.js"


def routes() -> APIRouter:
    router = APIRouter(include_in_schema=False)
    html = (_STATIC / "index.html").read_text()
    assets = {path.name: path for path in _STATIC.iterdir() if path.suffix != ".html"}
    plotly = find_spec("plotly")  # found, not imported: only its JavaScript is needed
    assert plotly and plotly.origin
    assets[_PLOTLY] = Path(plotly.origin).parent / "package_data" / _PLOTLY

    @router.get("/")
    async def index(request: Request) -> HTMLResponse:
        token = request.state.token  # its name has only letters, digits and `_.-`
        return HTMLResponse(html.replace("{role}", token.role).replace("{name}", token.name))

    @router.get("/assets/{name}")
    async def asset(name: str) -> FileResponse:
        if name not in assets:
            raise HTTPException(404)
        kept = {"Cache-Control": "private, max-age=86400"} if name == _PLOTLY else {}  # it is 5 MB
        return FileResponse(assets[name], headers=kept)

    return router
