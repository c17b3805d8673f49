// Polls GET /v1/status and renders it. Names reach the page only as text nodes and property values,
// never as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const VERSION_ROLES = ["previous", "active", "next"];
const REPLICA_STATES = ["fetching", "loading", "warming", "serving", "draining"];

const getElement = (id) => document.getElementById(id);
const getEnumName = (value) => value.split("_").at(-1).toLowerCase();
const formatCount = (value) => Math.round(Number(value)).toLocaleString("en-US");
const formatLatency = (milliseconds) => `${milliseconds.toFixed(1)} ms`;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function formatSize(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(1, value)) / 10), units.length - 1);
  return `${(value / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat());
  return element;
}

function createSwatch(classNames, title = "") {
  return createElement("span", { className: `replica ${classNames}`, title });
}

// columns maps each heading to a function from a row to the cell's content.
function renderTable(id, rows, columns) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  getElement(id).replaceChildren(
    createRow("th", Object.keys(columns)),
    ...rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row)))),
  );
}

function renderSummary(status) {
  getElement("leader").textContent = `controller ${status.leader}`;
  getElement("warnings").replaceChildren(
    ...status.warnings.map((warning) => createElement("p", { className: "alert" }, warning)),
  );
  const figures = {
    Epoch: status.epoch,
    "Queries per second": formatCount(status.query_qps),
    "On the previous version": formatCount(status.fallback_qps),
    "Worst router p99": formatLatency(Math.max(0, ...status.routers.map((router) => router.p99_ms))),
    "Live nodes": `${status.nodes.filter((node) => node.live).length} of ${status.nodes.length}`,
    "Blocked ids": formatCount(status.blocked_id_count),
  };
  getElement("summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

function renderRollout(rollout) {
  if (!rollout) return getElement("rollout").replaceChildren("No version has been rolled out.");
  const { warm_replica_count: value, planned_replica_count: max } = rollout;
  const details = [
    `${rollout.version}: ${getEnumName(rollout.phase)}`,
    max > 0 && `${value} of ${max} replicas warm`,
    rollout.waiting_for && `waiting for ${rollout.waiting_for}`,
    rollout.reason,
  ];
  getElement("rollout").replaceChildren(
    max > 0 ? createElement("progress", { max, value }) : "",
    details.filter(Boolean).join(" · "),
  );
}

function renderVersions(versions) {
  renderTable("versions", versions, {
    Role: (version) => [createSwatch(`${version.role} serving`), version.role],
    Version: (version) => version.version,
    Space: (version) => version.space,
    Items: (version) => `${formatCount(version.item_count)} × ${version.dimension}`,
    Index: (version) => `${version.index_type}, ${version.metric}`,
    Recall: (version) => version.recall?.mean.toFixed(3) ?? "exact",
    Size: (version) => formatSize(version.index_bytes),
    "Fewest serving replicas": (version) => version.min_serving_replica_count,
  });
}

// One column per shard and one row per zone. A slot holds that zone's replica of each version.
function renderGrid(nodes, versions) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort(compareNames);
  const shards = [];
  const addShardsUpTo = (shardCount) => {
    while (shards.length < shardCount) shards.push(zones.map(() => []));
  };
  versions.forEach((version) => addShardsUpTo(version.shard_count));
  for (const node of nodes) {
    for (const replica of node.replicas) {
      const role = versions.find((version) => version.version === replica.version)?.role ?? "";
      const state = node.live ? getEnumName(replica.state) : "down";
      const title = `shard ${replica.shard} of ${replica.version} on ${node.name}: ${state}`;
      const swatch = createSwatch(`${role} ${state}`, `${title} ${replica.error}`.trim());
      swatch.style.order = VERSION_ROLES.indexOf(role);
      addShardsUpTo(replica.shard + 1);
      shards[replica.shard][zones.indexOf(node.zone)].push(swatch);
    }
  }
  const createBox = (className, ...children) => createElement("div", { className }, ...children);
  const zoneNames = zones.map((zone) => createBox("zone-name", zone));
  getElement("grid").replaceChildren(
    createBox("shard zone-names", createBox("shard-number", "shard"), zoneNames),
    ...shards.map((slots, shard) =>
      createBox("shard", createBox("shard-number", shard), slots.map((slot) => createBox("slot", slot))),
    ),
  );
}

function renderLegend() {
  const createEntry = (classNames, name) => createElement("span", {}, createSwatch(classNames), name);
  getElement("legend").replaceChildren(
    ...VERSION_ROLES.map((role) => createEntry(`${role} serving`, role)),
    ...REPLICA_STATES.map((state) => createEntry(state, state)),
    createEntry("down", "node down"),
  );
}

function renderProcesses(status) {
  const sortByName = (rows) => [...rows].sort((left, right) => compareNames(left.name, right.name));
  renderTable("routers", sortByName(status.routers), {
    Router: (router) => router.name,
    Address: (router) => router.grpc_address,
    Epoch: (router) => (router.epoch_confirmed ? "current" : "behind"),
    QPS: (router) => formatCount(router.query_qps),
    "Fallback QPS": (router) => formatCount(router.fallback_qps),
    p99: (router) => formatLatency(router.p99_ms),
  });
  renderTable("nodes", sortByName(status.nodes), {
    Node: (node) => node.name,
    Zone: (node) => node.zone,
    State: (node) => (node.live ? "live" : "down") + (node.draining ? ", draining" : ""),
    Replicas: (node) => node.replicas.length,
    "Index memory": ({ index_bytes: value, index_memory_limit_bytes: max }) => [
      createElement("meter", { max, value }),
      `${formatSize(value)} of ${formatSize(max)}`,
    ],
    Peak: (node) => formatSize(node.peak_index_bytes),
    "Resident set": (node) => formatSize(node.resident_set_bytes),
  });
}

function renderStatus(status) {
  const versions = VERSION_ROLES.filter((role) => status[role]).map((role) => ({
    ...status[role],
    role,
  }));
  renderSummary(status);
  renderRollout(status.rollout);
  renderVersions(versions);
  renderGrid(status.nodes, versions);
  renderProcesses(status);
  renderTable("history", [...status.history].reverse(), {
    Epoch: (activation) => activation.epoch,
    Time: (activation) => new Date(Number(activation.time_ms)).toISOString(),
    Cause: (activation) => (activation.rollback ? "rollback" : "rollout"),
    Version: (activation) => activation.version,
    Space: (activation) => activation.space,
  });
}

let adminToken = "";

async function fetchStatus() {
  const response = await fetch("v1/status", {
    headers: adminToken ? { Authorization: `Bearer ${adminToken}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  getElement("token-form").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

// After an error the last status stays on the page, dimmed.
async function pollStatus() {
  const main = document.querySelector("main");
  try {
    renderStatus(await fetchStatus());
    main.hidden = false;
    getElement("error").hidden = true;
  } catch (error) {
    getElement("error").textContent = `Cannot read the status: ${error.message}`;
    getElement("error").hidden = false;
  }
  main.classList.toggle("stale", !getElement("error").hidden);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  adminToken = getElement("token").value.trim();
});
renderLegend();
pollStatus();
