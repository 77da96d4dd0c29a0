"""The page that asks for a token. It loads nothing, since the console's assets need one too."""

_PAGE = """<!doctype html><html lang="en"><meta charset="utf-8"><title>Sign in · hushgrid</title>
<meta name="viewport" content="width=device-width, initial-scale=1"><link rel="icon" href="data:,">
<style>
html { color-scheme: dark; background: #0d131b; color: #e6edf5; font: 16px/1.5 system-ui, sans-serif; }
body { max-width: 30em; margin: 12vh auto; padding: 0 1em; }
form { display: flex; gap: 8px; }
input, button { padding: 10px 14px; border: 1px solid #93a4b8; border-radius: 6px; font: inherit; }
input { flex: 1; min-width: 0; background: #151e29; }
button { border: 0; background: #3ecf9a; color: #0d131b; font-weight: 600; }
[role=alert]:not(:empty) { padding: 8px 14px; border-radius: 6px; background: #b5202a; }
</style>
<h1>This console needs a token</h1>
<p role="alert">{error}</p>
<p>Open the link that you were given, or paste an operator's or a viewer's token here.</p>
<form action="/">
<input name="token" type="password" autocomplete="current-password" aria-label="Token" required autofocus>
<button>Sign in</button></form>
<p>To make one, run <code>hushgrid token CONFIG NAME --role viewer</code> on the machine that serves this.</p>
"""
_ERRORS = {
    401: "That token is wrong, or has been revoked.",
    403: "That token is for a program. Use an operator's or a viewer's.",
}


def sign_in_page(refused_with: int | None) -> str:
    """Give the status with which a token was refused, if any was shown."""
    return _PAGE.replace("{error}", _ERRORS.get(refused_with or 0, ""))
