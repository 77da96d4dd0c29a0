"""Headless Chromium, kept off the network."""

import os
import shutil

from selenium import webdriver
from selenium.common import exceptions

from tests.support import eventually

_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1440,1000"
)
_NOT_THERE_YET = (
    exceptions.NoSuchElementException,
    exceptions.ElementNotInteractableException,
    exceptions.ElementClickInterceptedException,  # the page has grown above it since the scroll
    exceptions.StaleElementReferenceException,  # it was drawn anew between two steps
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


def click(browser: webdriver.Chrome, by: str, selector: str) -> None:
    """Waits for an element, and clicks it once."""

    def clicked() -> bool:
        try:
            element = browser.find_element(by, selector)
            browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", element)
            element.click()
        except _NOT_THERE_YET:
            return False
        return True

    eventually(clicked)


def fill_in(browser: webdriver.Chrome, name: str, keys: str) -> None:
    """Waits for a field, and replaces what it holds."""

    def filled() -> bool:
        try:
            field = browser.find_element("name", name)
            field.clear()
            field.send_keys(keys)
        except _NOT_THERE_YET:
            return False
        return True

    eventually(filled)
