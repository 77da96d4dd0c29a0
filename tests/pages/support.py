"""A browser window on one page, which can be a phone's or a laptop's."""

import base64
import contextlib
import os
from pathlib import Path

from selenium.webdriver.common.by import By

from tests.console.browser import click, fill_in, on_the_page
from tests.support import PATIENCE_S, eventually

SMALL_PHONE, PHONE, LAPTOP = 360, 390, 1280
_HEIGHTS = {SMALL_PHONE: 740, PHONE: 844, LAPTOP: 800}
_PATIENCE_S = float(os.environ.get("HUSHGRID_PAGE_PATIENCE_S", PATIENCE_S))
_OVERFLOWS = """
const boxes = [document.documentElement, ...document.querySelectorAll("section, .scroll, .tile")];
const tooWide = (box) => box.scrollWidth > Math.min(arguments[0], box.clientWidth + 1);
return boxes.filter(tooWide).map((box) => box.id || box.parentNode.id || box.tagName);
"""
_IN_SIGHT = """
const box = document.querySelector(arguments[0]).getBoundingClientRect();
return box.height > 0 && box.top >= 0 && box.bottom <= innerHeight;
"""


class Screen:
    def __init__(self, browser, url: str, width: int = PHONE, pictures: Path | None = None) -> None:
        browser.switch_to.new_window("window")
        self._browser, self._window, self._pictures = browser, browser.current_window_handle, pictures
        self.resize(width)
        browser.get(url)

    @property
    def browser(self):
        if self._browser.current_window_handle != self._window:
            self._browser.switch_to.window(self._window)
        return self._browser

    def resize(self, width: int) -> None:
        self.width, is_a_phone = width, width <= PHONE
        screen = {"width": width, "height": _HEIGHTS[width], "deviceScaleFactor": 1, "mobile": is_a_phone}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        self.browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": is_a_phone})

    def run(self, script: str, *arguments: object):
        return self.browser.execute_script(script, *arguments)

    def text(self, selector: str = "body") -> str:
        return self.run("return document.querySelector(arguments[0])?.innerText ?? ''", selector)

    def count(self, selector: str) -> int:
        return self.run("return document.querySelectorAll(arguments[0]).length", selector)

    def is_in_sight(self, selector: str) -> bool:
        return self.run(_IN_SIGHT, selector)

    def until(self, holds, selector: str = "body") -> None:
        try:
            on_the_page(holds, _PATIENCE_S, every_s=0.2)
        except AssertionError as error:
            raise AssertionError(f"at {self.width} px, {selector} says: {self.text(selector)}") from error

    def shows(self, selector: str, *texts: str) -> None:
        """Waits until it shows all of them at once."""
        self.until(lambda: all(map(self.text(selector).__contains__, texts)), selector)

    def has(self, counts: dict[str, int]) -> None:
        """Waits until so many elements match each selector, all at once."""
        self.until(lambda: all(self.count(selector) == count for selector, count in counts.items()))

    @contextlib.contextmanager
    def blocking(self, urls: str):
        self.browser.execute_cdp_cmd("Network.enable", {})
        self.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": [urls]})
        yield
        self.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})

    def drops(self, selector: str, text: str) -> None:
        """Waits until it does not show that."""
        self.until(lambda: text not in self.text(selector), selector)

    def keeps_in_sight(self, selector: str) -> None:
        """Waits until that can be seen from the end of the page."""
        self.until(lambda: self.scroll_to_the_end() or self.is_in_sight(selector))

    def click(self, selector: str, by: str = By.CSS_SELECTOR) -> None:
        click(self.browser, by, selector)

    def press(self, label: str) -> None:
        self.click(f"//*[self::button or self::summary][text()='{label}']", By.XPATH)

    def type(self, name: str, keys: str) -> None:
        fill_in(self.browser, name, keys)

    def scroll_to_the_end(self) -> None:
        self.run("scrollTo(0, document.documentElement.scrollHeight)")

    def look(self, name: str) -> None:
        """Checks that nothing is too wide for either screen, and keeps a picture on each if asked to."""
        for width in sorted((PHONE, LAPTOP), key=lambda width: width == self.width):
            self.resize(width)
            self.look_at_this_width(name)

    def look_at_this_width(self, name: str) -> None:
        width = self.width
        try:
            eventually(lambda: not self.run(_OVERFLOWS, width), _PATIENCE_S)  # charts follow later
        except AssertionError as error:
            raise AssertionError(f"too wide for {width} px: {self.run(_OVERFLOWS, width)}") from error
        if self._pictures:
            self._keep_picture(self._pictures / f"{name}-{width}.png")

    def _keep_picture(self, path: Path) -> None:
        self.browser.execute_async_script("scrollTo(0, 0); setTimeout(arguments[0], 400)")
        height = self.run("return document.documentElement.scrollHeight")
        whole = {"x": 0, "y": 0, "width": self.width, "height": height, "scale": 1}
        taken = self.browser.execute_cdp_cmd(
            "Page.captureScreenshot", {"clip": whole, "captureBeyondViewport": True}
        )
        path.write_bytes(base64.b64decode(taken["data"]))


class BothScreens:
    """One page, open on a phone and on a laptop. A method of `Screen` is called on each in turn."""

    def __init__(self, browser, url: str, pictures: Path | None = None) -> None:
        self.phone, self.laptop = (Screen(browser, url, width, pictures) for width in (PHONE, LAPTOP))

    def __iter__(self):
        return iter((self.phone, self.laptop))

    def __getattr__(self, name: str):
        return lambda *arguments: [getattr(screen, name)(*arguments) for screen in self]
