// Polls GET /v1/status and renders it.

import { createElement, getElement, markSeverity, renderTable, setContent } from "./elements.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const VERSION_ROLES = ["previous", "active", "next"];
const REPLICA_STATES = ["fetching", "loading", "warming", "warm", "serving", "draining"];

const getEnumName = (value) => value.split("_").at(-1).toLowerCase();
const formatCount = (value) => Math.round(Number(value)).toLocaleString("en-US");
const formatLatency = (milliseconds) => `${milliseconds.toFixed(1)} ms`;
const formatTime = (timeMs) => new Date(Number(timeMs)).toISOString().replace(/\.\d+/, "");
const formatErrorRate = (qps, severity) => markSeverity(formatCount(Math.ceil(qps)), qps > 0 && severity);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function formatSize(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(1, value)) / 10), units.length - 1);
  return `${(value / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function createSwatch(classNames, title = "") {
  return createElement("span", { className: `replica ${classNames}`, title });
}

function renderProblems({ problems }) {
  const getSeverity = (problem) => (problem.critical ? "critical" : "warning");
  // The critical problems come first.
  const severity = problems.length > 0 ? getSeverity(problems[0]) : "healthy";
  setContent("health", markSeverity(severity, severity));
  setContent(
    "warnings",
    problems.map((problem) =>
      createElement("p", { className: `alert ${getSeverity(problem)}` }, problem.message),
    ),
  );
}

function renderSummary(status) {
  setContent("leader", `controller ${status.leader}`);
  const hasNoRouter = status.routers.length === 0;
  const liveCount = status.nodes.filter((node) => node.live).length;
  // Without a router, nobody measures the queries.
  const ifMeasured = (figure) => (hasNoRouter ? markSeverity("unknown", "critical") : figure);
  const figures = {
    Epoch: status.epoch,
    "Answered QPS": ifMeasured(formatCount(status.query_qps)),
    "Failed QPS": ifMeasured(formatErrorRate(status.failed_qps + status.wrong_space_qps, "critical")),
    "Rejected QPS": ifMeasured(formatErrorRate(status.rejected_qps, "warning")),
    "Fallback QPS": ifMeasured(formatCount(status.fallback_qps)),
    "Worst p99": ifMeasured(formatLatency(Math.max(...status.routers.map((router) => router.p99_ms)))),
    Routers: markSeverity(status.routers.length, hasNoRouter && "critical"),
    "Live nodes": markSeverity(`${liveCount} of ${status.nodes.length}`, liveCount < status.nodes.length && "warning"),
    "Blocked ids": formatCount(status.blocked_id_count),
  };
  setContent(
    "summary",
    Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

function describeRollout(rollout) {
  if (!rollout) return "No version has been rolled out.";
  const { warm_replica_count: value, planned_replica_count: max } = rollout;
  const phase = getEnumName(rollout.phase);
  const details = [
    `${rollout.version}: ${phase}`,
    max > 0 && `${value} of ${max} replicas warm`,
    rollout.waiting_for && `waiting for ${rollout.waiting_for}`,
    rollout.reason,
  ];
  return [
    max > 0 ? createElement("progress", { max, value }) : "",
    markSeverity(details.filter(Boolean).join(" · "), phase === "rejected" && "warning"),
  ];
}

function renderRollouts(status) {
  setContent("rollout", describeRollout(status.rollout));
  setContent(
    "refusals",
    status.refused_rollouts.map(({ version, time_ms: timeMs, reason }) =>
      createElement("p", { className: "alert warning" }, `${version} was refused at ${formatTime(timeMs)}: ${reason}`),
    ),
  );
}

function renderVersions(versions, status) {
  renderTable("versions", versions, {
    Role: (version) => [createSwatch(`${version.role} serving`), version.role],
    Version: (version) => version.version,
    Space: (version) => version.space,
    Items: (version) => `${formatCount(version.item_count)} × ${version.dimension}`,
    Index: ({ index_type: type, metric, fallback_reason: title }) =>
      title
        ? createElement("span", { className: "warning", title }, `${type} in place of ivf, ${metric}`)
        : `${type}, ${metric}`,
    "Recall at build": (version) => version.recall?.mean.toFixed(3) ?? "exact",
    Size: (version) => formatSize(version.index_bytes),
    "Fewest serving replicas": ({ min_serving_replica_count: count, role }) =>
      markSeverity(count, role !== "next" && count < status.min_replicas && "critical"),
  });
  getElement("recall").parentElement.hidden = status.live_recall.length === 0;
  renderTable("recall", status.live_recall, {
    Requests: (recall) => recall.kind,
    Recall: ({ mean, standard_error: error, below_target: isLow }) =>
      markSeverity(`${mean.toFixed(3)} ± ${error.toFixed(3)}`, isLow && "warning"),
    Samples: (recall) => recall.query_count,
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
      const state = getEnumName(replica.state);
      const title = `shard ${replica.shard} of ${replica.version} on ${node.name}: ${state}`;
      const swatch = createSwatch(`${role} ${state}`, `${title} ${replica.error}`.trim());
      addShardsUpTo(replica.shard + 1);
      shards[replica.shard][zones.indexOf(node.zone)].push(swatch);
    }
  }
  const createBox = (className, ...children) => createElement("div", { className }, ...children);
  const zoneNames = zones.map((zone) => createBox("zone-name", zone));
  setContent(
    "grid",
    createBox("shard zone-names", createBox("shard-number", "shard"), zoneNames),
    ...shards.map((slots, shard) =>
      createBox("shard", createBox("shard-number", shard), slots.map((slot) => createBox("slot", slot))),
    ),
  );
}

function renderLegend() {
  const createEntry = (classNames, name) => createElement("span", {}, createSwatch(classNames), name);
  setContent(
    "legend",
    ...VERSION_ROLES.map((role) => createEntry(`${role} serving`, role)),
    ...REPLICA_STATES.map((state) => createEntry(state, state)),
    createEntry("down", "failed, or node down"),
  );
}

function renderProcesses(status) {
  const sortByName = (rows) => [...rows].sort((left, right) => compareNames(left.name, right.name));
  renderTable("routers", sortByName(status.routers), {
    Router: (router) => router.name,
    Address: (router) => router.grpc_address,
    Epoch: (router) => (router.epoch_confirmed ? "current" : markSeverity("behind", "warning")),
    QPS: (router) => formatCount(router.query_qps),
    Failed: (router) => formatErrorRate(router.failed_qps + router.wrong_space_qps, "critical"),
    Rejected: (router) => formatErrorRate(router.rejected_qps, "warning"),
    "Fallback QPS": (router) => formatCount(router.fallback_qps),
    p99: (router) => formatLatency(router.p99_ms),
  });
  renderTable("nodes", sortByName(status.nodes), {
    Node: (node) => node.name,
    State: (node) => [node.live ? "live" : markSeverity("down", "critical"), node.draining ? ", draining" : ""],
    Zone: (node) => node.zone,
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
  renderProblems(status);
  renderSummary(status);
  renderRollouts(status);
  renderVersions(versions, status);
  renderGrid(status.nodes, versions);
  renderProcesses(status);
  renderTable("history", [...status.history].reverse(), {
    Epoch: (activation) => activation.epoch,
    Time: (activation) => formatTime(activation.time_ms),
    Cause: (activation) => (activation.rollback ? "rollback" : activation.upsert ? "upsert" : "rollout"),
    Version: (activation) => activation.version,
    Space: (activation) => activation.space,
  });
}

let adminToken = "";
// By performance.now(), when the status on the page was read.
let statusTimeMs = null;

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: adminToken ? { Authorization: `Bearer ${adminToken}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  getElement("token-form").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function createLeaderLink() {
  const leader = await fetchJson("v1/leader").catch(() => ({}));
  if (!/^https?:\/\//.test(leader.url)) return [];
  return [". ", createElement("a", { href: leader.url }, `Open the page of ${leader.name}`)];
}

// Also covers a request that has not returned yet.
function renderAge() {
  const ageMs = statusTimeMs === null ? 0 : performance.now() - statusTimeMs;
  const isStale = ageMs > 2.5 * POLL_INTERVAL_MS || (ageMs > 0 && !getElement("error").hidden);
  setContent("age", `The status below is ${Math.round(ageMs / 1000)} s old.`);
  getElement("age").hidden = !isStale;
  document.querySelector("main").classList.toggle("stale", isStale);
  if (isStale) setContent("health", markSeverity("unknown", "critical"));
}

// After an error the last status stays on the page, dimmed.
async function pollStatus() {
  try {
    renderStatus(await fetchJson("v1/status"));
    statusTimeMs = performance.now();
    document.querySelector("main").hidden = false;
    getElement("error").hidden = true;
  } catch (error) {
    const link = error.name === "Error" ? await createLeaderLink() : [];
    setContent("error", `Cannot read the status: ${error.message}`, link);
    getElement("error").hidden = false;
  }
  renderAge();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  adminToken = getElement("token").value.trim();
});
renderLegend();
setInterval(renderAge, POLL_INTERVAL_MS);
pollStatus();
