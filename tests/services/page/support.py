"""Visitors to a home's page: a plain client, and a phone."""

import http.client
from typing import NamedTuple
from urllib.parse import urlencode

from selenium.webdriver.common.by import By

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.choices import Choices
from hushgrid.devices.household import Household
from hushgrid.services.home.config import PageConfig
from hushgrid.services.home.page.site import Site
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.home.traffic import Sent, Traffic
from tests.console.browser import click, fill_in
from tests.support import eventually, free_port

PASSWORD = "correct horse battery"
PHONE_WIDTH = 360


class Reply(NamedTuple):
    status: int
    text: str
    cookie: str


def visit(port: int, path: str = "/", form: dict | None = None, **headers: str) -> Reply:
    """As a browser on the page would, unless `headers` say otherwise. An empty one is left out."""
    headers = {"Origin": f"http://127.0.0.1:{port}"} | headers
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        body = None if form is None else urlencode(form)
        given = {name: value for name, value in headers.items() if value}
        connection.request("GET" if form is None else "POST", path, body, given)
        reply = connection.getresponse()
        return Reply(reply.status, reply.read().decode(), reply.getheader("Set-Cookie", "").partition(";")[0])
    finally:
        connection.close()


class Phone:
    def __init__(self, browser, port: int) -> None:
        self.browser = browser
        screen = {"width": PHONE_WIDTH, "height": 740, "deviceScaleFactor": 2, "mobile": True}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        browser.get(f"http://127.0.0.1:{port}/")

    def text(self, selector: str = "body") -> str:
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        return self.browser.execute_script(script, selector)

    def await_text(self, text: str, selector: str = "body") -> None:
        eventually(lambda: text in self.text(selector))

    def type(self, name: str, keys: str) -> None:
        fill_in(self.browser, name, keys + "\n")

    def press(self, label: str) -> None:
        click(self.browser, By.XPATH, f"//button[text()='{label}']")

    def fits(self) -> bool:
        return self.browser.execute_script("return document.documentElement.scrollWidth") <= PHONE_WIDTH


class Home:
    def __init__(self, folder, **config):
        self.port, self.saved = free_port(), folder / "choices.json"
        battery = parse_device("battery", {"capacity_kwh": 10, "max_kw": 5}, "test")
        ports = {"battery": battery.port}
        self.choices = Choices([battery], self.saved)
        status = HomeStatus(Household(ports, 300).status(), Traffic(Sent(), 0, 0), "<script>")
        config = PageConfig(PASSWORD, f"127.0.0.1:{self.port}", ("pi.example.org",), **config)
        self.site = Site(config, self.choices, ports, lambda: status)
        self.site.start()

    def sign_in(self, password=PASSWORD):
        return visit(self.port, "/sign-in", {"password": password})

    def is_unchanged(self):
        return not self.choices.values()["pause"] and not self.saved.exists()
