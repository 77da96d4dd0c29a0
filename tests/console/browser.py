"""Headless Chromium, kept off the network."""

import os
import shutil
import time
from collections.abc import Callable

from selenium import webdriver
from selenium.common.exceptions import WebDriverException

from tests.support import PATIENCE_S, eventually

_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1440,1000"
)


def open_browser() -> webdriver.Chrome:
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    assert chromium and driver, "install Debian's chromium and chromium-driver"
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    for flag in _FLAGS.split() + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    return webdriver.Chrome(options, webdriver.ChromeService(driver))


def on_the_page(holds: Callable[[], object], within_s: float = PATIENCE_S, every_s: float = 0.02) -> None:
    """Waits for something. Meanwhile elements may be missing, covered or redrawn, or the page replaced."""
    errors = []

    def attempt() -> object:
        try:
            return holds()
        except WebDriverException as error:
            errors.append(error)
            return False

    try:
        eventually(attempt, within_s, lambda: time.sleep(every_s))
    except AssertionError as error:
        raise error from (errors[-1] if errors else None)


def click(browser: webdriver.Chrome, by: str, selector: str) -> None:
    """Waits for an element, and clicks it once."""

    def clicked() -> bool:
        element = browser.find_element(by, selector)
        browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", element)
        element.click()
        return True

    on_the_page(clicked)


def fill_in(browser: webdriver.Chrome, name: str, keys: str) -> None:
    """Waits for a field, and replaces what it holds."""

    def filled() -> bool:
        field = browser.find_element("name", name)
        field.clear()
        field.send_keys(keys)
        return True

    on_the_page(filled)
