"""Headless Chromium."""

import contextlib
import os

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.binary import find_tool
from harness.waiting import wait_until

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1320,1250",
]


@contextlib.contextmanager
def run_browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = find_tool("chromium")
    options.accept_insecure_certs = True
    # Chromium's sandbox does not start as root.
    sandbox_flags = ["--no-sandbox"] if os.geteuid() == 0 else []
    for flag in [*CHROMIUM_FLAGS, *sandbox_flags, f"--user-data-dir={tmp_path / 'chromium'}"]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(find_tool("chromedriver")), options=options) as driver:
        yield driver


def list_texts(browser, selector):
    """Returns the visible text of each matching element, in one step of the page's script."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])]"
        ".map(element => element.checkVisibility() ? element.innerText : '')",
        selector,
    )


def wait_for_text(browser, selector, text):
    description = f"{text!r} in {selector}"
    wait_until(lambda: any(text in found for found in list_texts(browser, selector)), description)
