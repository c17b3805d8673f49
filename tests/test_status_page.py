"""The controller's status page in headless Chromium."""

import re
from concurrent.futures import ThreadPoolExecutor

import lockstep
import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until
from harness.browser import list_texts, wait_for_text
from harness.write_calls import write_changes
from selenium.webdriver.common.by import By

# The table cells and figures that span several lines, and whether the page exceeds the screen.
LIST_LAYOUT_FAULTS = """
const isWrapped = (element) => {
  const range = document.createRange();
  range.selectNodeContents(element);
  const fontSize = parseFloat(getComputedStyle(element).fontSize);
  return range.getBoundingClientRect().height > 1.8 * fontSize;
};
const cells = [...document.querySelectorAll("td, th, dd")];
const faults = cells.filter(isWrapped).map((cell) => cell.innerText);
return document.documentElement.scrollWidth > 390 ? [...faults, "page width"] : faults;
"""


def count_elements(browser, selector):
    return len(browser.find_elements(By.CSS_SELECTOR, selector))


def wait_for_count(browser, selector, expected_count):
    description = f"{expected_count} elements that match {selector}"
    wait_until(lambda: count_elements(browser, selector) == expected_count, description)


def test_follows_a_rollout_and_a_node_failure(store, start_cluster, browser, tmp_path):
    store.build_version("monday", make_catalog(shard_count=48))
    store.build_version("tuesday", make_catalog(shard_count=48, seed=1, space="model-b"))
    cluster = start_cluster(nodes=6, index_memory_limit="4MiB")
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    wait_for_text(browser, "#rollout", "No version")

    cluster.run_command("rollout", "monday", "--wait-for=complete")
    wait_for_count(browser, "#grid .active.serving", 144)
    cluster.run_command("rollout", "tuesday", "--hold")
    wait_for_text(browser, "#rollout", "tuesday: staged")
    wait_for_count(browser, "#grid .next.serving", 144)
    wait_for_text(browser, "#nodes", "of 4.0 MiB")

    cluster.run_command("activate", "tuesday")
    wait_for_count(browser, "#grid .previous.serving", 144)
    with BackgroundLoad(cluster, {"model-b": make_queries(10)}):
        cluster.nodes[0].kill()
        wait_for_text(browser, "#summary", "5 of 6")
        wait_for_text(browser, "#summary", " ms")
    assert count_elements(browser, "#grid .down") == 48
    browser.save_screenshot(str(tmp_path / "status-page.png"))
    assert browser.get_log("browser") == []

    metrics = {"width": 390, "height": 844, "deviceScaleFactor": 2, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    assert browser.execute_script(LIST_LAYOUT_FAULTS) == []
    browser.save_screenshot(str(tmp_path / "phone.png"))
    backgrounds = {
        element.text: element.value_of_css_property("background-color")
        for element in browser.find_elements(By.CSS_SELECTOR, "#nodes td, #nodes td span")
    }
    assert backgrounds["down"] != backgrounds["live"]

    cluster.controllers[0].kill()
    wait_for_text(browser, "#error", "Cannot read the status")
    assert count_elements(browser, "main.stale") == 1
    wait_until(
        lambda: re.search(r"is ([3-9]|\d\d) s old", list_texts(browser, "#age")[0]), "the age"
    )


def test_shows_each_alias_and_its_refused_commands(store, start_cluster, browser, tmp_path):
    store.build_version("monday", make_catalog())
    for name in ["trial-1", "trial-2"]:
        store.build_version(name, make_catalog(seed=1, shard_count=4, space=name))
    cluster = start_cluster()
    cluster.run_command("rollout", "monday")
    cluster.run_command("rollout", "trial-1", "--alias=<b>trial")
    cluster.run_command("rollout", "trial-2", "--alias=<b>trial", "--hold")
    cluster.run_command("rollback", "--from=monday", expected_status=1)
    cluster.run_command("activate", "trial-1x", expected_status=1)
    for _ in range(10):
        cluster.run_command("rollback", "--to=trial-2", expected_status=1)
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    wait_for_text(browser, "#rollout", "<b>trialtrial-2: staged")
    assert list_texts(browser, "#grid h3") == ["default", "<b>trial"]
    assert count_elements(browser, "#grid .shards:last-child .serving") == 24
    assert re.search(r"<b>trial\s+next\s+trial-2", list_texts(browser, "#versions")[0])

    def list_refusals():
        return [text.split(" was refused")[0] for text in list_texts(browser, "#refusals p")]

    assert list_refusals() == ["rollback monday", "activate trial-1x", "rollback trial-2"]
    browser.save_screenshot(str(tmp_path / "aliases.png"))
    cluster.run_command("activate", "trial-2")
    wait_until(lambda: len(list_refusals()) == 2, "only the refusals of the default alias")
    assert browser.get_log("browser") == []


@pytest.mark.slow
def test_warns_of_a_dead_standby_a_stopped_router_and_slow_queries(store, start_cluster, browser):
    store.build_version("monday", make_catalog())
    cluster = start_cluster(controllers=3, controller_flag=["--slow-p99=1us"])
    cluster.run_command("rollout", "monday")
    leader = cluster.get_leader()
    killed, stopped = set(cluster.controllers) - {leader}
    browser.get(f"http://{leader.http_address}/")
    wait_for_text(browser, "#summary", "Controllers\n3 of 3")
    killed.kill()
    stopped.terminate()
    with BackgroundLoad(cluster, {"model-a": make_queries(10)}):
        wait_for_text(browser, "#warnings", "is above --slow-p99")
        wait_for_text(browser, "#summary .warning", " ms")
    cluster.routers[1].terminate()
    wait_for_text(browser, "#warnings", "router router-1 has stopped")
    wait_for_text(
        browser, "#warnings", f"1 of 2 controllers are down or cut off from etcd: {killed.name};"
    )
    cluster.run_command("remove-node", killed.name)
    assert cluster.get_status()["missing_controllers"] == []


def test_refresh_keeps_a_text_selection(store, start_cluster, browser):
    store.build_version("monday", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "monday", "--wait-for=complete")
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    wait_for_text(browser, "#nodes", "node-0")
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#nodes td'))")
    cluster.nodes[0].terminate()
    wait_for_text(browser, "#nodes .critical", "down")
    assert browser.execute_script("return getSelection().toString()") == "node-0"


def test_shows_names_as_text(store, start_cluster, browser):
    name = '"><img src=x><script>document.title="changed"</script>'
    store.build_version(name, make_catalog(space="<b>space</b>"))
    cluster = start_cluster()
    cluster.run_command("rollout", name)
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    for element_id in ["rollout", "versions", "history"]:
        wait_for_text(browser, f"#{element_id}", name)
    wait_for_text(browser, "#versions", "<b>space</b>")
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
    wait_for_text(browser, "#summary", "3 of 3")
    assert not token_field.is_displayed()


def test_names_a_dead_router_and_links_to_the_other_controllers(store, start_cluster, browser):
    store.build_version("monday", make_catalog())
    cluster = start_cluster(controllers=2)
    cluster.run_command("rollout", "monday", "--wait-for=complete")
    leader = cluster.get_leader()
    (standby,) = set(cluster.controllers) - {leader}
    cluster.wait_for_status(lambda status: len(status["controllers"]) == 2)
    browser.get(f"http://{leader.http_address}/")
    wait_for_text(browser, "#routers", "router-1")
    cluster.routers[1].kill()
    wait_for_text(
        browser, "#warnings .warning", "1 of 2 routers are down or cut off from etcd: router-1"
    )
    assert list_texts(browser, "#health") == ["warning"]
    assert list_texts(browser, "#routers .warning") == ["down"]
    assert re.search(r"^router-1 +\S+ +down", cluster.run_command("status").stdout, re.MULTILINE)

    leader.kill()
    wait_for_text(browser, "#error", f"does not answer. Open the page of {standby.name}")
    browser.find_element(By.CSS_SELECTOR, "#error a").click()
    wait_for_text(browser, "#leader", standby.name)
    wait_for_text(browser, "#warnings", "router-1")
    cluster.run_command("remove-node", "router-1")
    cluster.routers[0].terminate()
    status = cluster.wait_for_status(lambda status: not status["routers"])
    assert status["missing_routers"] == []


def test_shows_the_log_and_writes_hide_no_outcome_of_a_rollout(store, start_cluster, browser):
    catalog = make_catalog()
    store.build_version("monday", catalog)
    store.build_version("tuesday", make_catalog(seed=1, space="model-b"))
    store.build_version("truncated", catalog.select_rows(range(300)))
    cluster = start_cluster()
    cluster.run_command("rollout", "monday", "--wait-for=complete")
    browser.get(f"http://{cluster.controllers[0].http_address}/")

    def expect_outcome(element_id, label, text):
        wait_for_text(browser, f"#{element_id}", text)
        assert re.search(f"^{label} +{text}", cluster.run_command("status").stdout, re.MULTILINE)

    cluster.run_command("rollout", "tuesday", "--hold")
    expect_outcome("rollout", "rollout", "tuesday: staged")
    cluster.run_command("abort", "tuesday")
    cluster.run_command("rollout", "truncated", expected_status=1)
    cluster.run_command("rollout", "unpublished", expected_status=1)
    cluster.run_command("space", "create", "model-c", "--dimension=8", "--unverified")
    # More than the table's history of rollouts.
    for item_id in range(33):
        write_changes(cluster, {"delete": {"id": str(item_id)}})
    position = cluster.run_command("log-position").stdout.strip()
    wait_for_text(browser, "#summary", position)
    wait_for_text(browser, "#spaces", "unverified")
    output = cluster.run_command("status").stdout
    assert f"position {position}\n" in output and "model-c (dimension 8, unverified)" in output
    cluster.wait_for_status(
        lambda status: all(node["log_lag"] == 0 < node["live_bytes"] for node in status["nodes"])
    )
    expect_outcome("rollout", "rollout", "truncated: rejected")
    wait_for_text(browser, "#rollout", "started at 2")
    assert re.search(r"rejected.*; started at \d{4}-", cluster.run_command("status").stdout)
    expect_outcome("refusals", "refused", "unpublished")


def test_outage_counts_each_query_once_and_stays_readable(store, start_cluster, browser):
    store.build_version("monday", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "monday", "--wait-for=complete")
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    for node in cluster.nodes:
        node.kill()
    client = lockstep.Client(lockstep.read_router_addresses(cluster.cluster_file), timeout_s=30)

    def search_with_python():
        with client, pytest.raises(lockstep.UnavailableError):
            client.search(make_queries(1)[0], 10, space="model-a")

    def search_with_cli():
        cluster.run_command("search", "--item-id=1", "--timeout=30s", expected_status=1)

    def count_failures():
        name = "lockstep_router_queries_total"
        return sum(router.get_metric(name, code="UNAVAILABLE") for router in cluster.routers)

    failed_rates = []
    with ThreadPoolExecutor() as pool:
        searches = [pool.submit(search_with_python), pool.submit(search_with_cli)]
        while not all(search.done() for search in searches):
            failed_rates.append(cluster.get_status()["failed_qps"])
    for search in searches:
        search.result()
    # A window lasts at least a second.
    assert max(failed_rates) <= 2
    wait_until(lambda: count_failures() >= 8, "the retries")

    with BackgroundLoad(cluster, {"model-a": make_queries(1)}):
        wait_for_text(browser, "#warnings", "a second fail")
        assert "Worst p99\n-" in list_texts(browser, "#summary")[0]
    wait_until(lambda: re.search(r"a second fail.*last seen", list_texts(browser, "#warnings")[0]))
