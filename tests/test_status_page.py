"""The controller's status page in headless Chromium."""

import os

import pytest
from harness import BackgroundLoad, find_tool, make_catalog, make_queries, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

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


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = find_tool("chromium")
    options.accept_insecure_certs = True
    # Chromium's sandbox does not start as root.
    sandbox_flags = ["--no-sandbox"] if os.geteuid() == 0 else []
    for flag in [*CHROMIUM_FLAGS, *sandbox_flags, f"--user-data-dir={tmp_path / 'chromium'}"]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(find_tool("chromedriver")), options=options) as driver:
        yield driver


def count_elements(browser, selector):
    return len(browser.find_elements(By.CSS_SELECTOR, selector))


def wait_for_count(browser, selector, expected_count):
    description = f"{expected_count} elements that match {selector}"
    wait_until(lambda: count_elements(browser, selector) == expected_count, description)


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in browser.find_element(By.ID, element_id).text, repr(text))


def test_follows_a_rollout_and_a_node_failure(store, start_cluster, browser, tmp_path):
    store.build_version("monday", make_catalog(shard_count=48))
    store.build_version("tuesday", make_catalog(shard_count=48, seed=1, space="model-b"))
    cluster = start_cluster(nodes=6, index_memory_limit="4MiB")
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    wait_for_text(browser, "rollout", "No version")

    cluster.run_command("rollout", "monday", "--wait-for=complete")
    wait_for_count(browser, "#grid .active.serving", 144)
    cluster.run_command("rollout", "tuesday", "--hold")
    wait_for_text(browser, "rollout", "tuesday: staged")
    wait_for_count(browser, "#grid .next.serving", 144)
    wait_for_text(browser, "nodes", "of 4.0 MiB")

    cluster.run_command("activate")
    wait_for_count(browser, "#grid .previous.serving", 144)
    with BackgroundLoad(cluster, {"model-b": make_queries(10)}):
        cluster.nodes[0].kill()
        wait_for_text(browser, "summary", "5 of 6")
        wait_until(lambda: "\n0.0 ms" not in browser.find_element(By.ID, "summary").text, "a p99")
    assert count_elements(browser, "#grid .down") == 48
    browser.save_screenshot(str(tmp_path / "status-page.png"))
    assert browser.get_log("browser") == []

    cluster.controllers[0].kill()
    wait_for_text(browser, "error", "Cannot read the status")
    assert count_elements(browser, "main.stale") == 1


def test_shows_names_as_text(store, start_cluster, browser):
    name = '"><img src=x><script>document.title="changed"</script>'
    store.build_version(name, make_catalog(space="<b>space</b>"))
    cluster = start_cluster()
    cluster.run_command("rollout", name)
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    for element_id in ["rollout", "versions", "history"]:
        wait_for_text(browser, element_id, name)
    wait_for_text(browser, "versions", "<b>space</b>")
    assert count_elements(browser, "body img, body script, body b") == 0
    assert browser.title == "Lockstep"


def test_asks_for_the_admin_token(start_cluster, credentials, browser):
    controller = start_cluster(credentials=credentials).controllers[0]
    response = controller.request_http("GET", "/v1/status", token=credentials.search_token)
    assert response.status_code == 401
    browser.get(f"https://{controller.http_address}/")
    token_field = browser.find_element(By.ID, "token")
    wait_until(token_field.is_displayed, "the token form")
    token_field.send_keys(credentials.admin_token + "\n")
    wait_for_text(browser, "summary", "3 of 3")
    assert not token_field.is_displayed()
