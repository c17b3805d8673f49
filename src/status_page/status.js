// Polls GET /v1/status and renders it.

import { createElement, getElement, markSeverity, renderTable, setContent } from "./elements.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// How long a problem stays on the page after it has ended, so that an intermittent one can be read.
const PROBLEM_RETENTION_MS = 10000;
const VERSION_ROLES = ["previous", "active", "next"];
const REPLICA_STATES = ["fetching", "loading", "warming", "warm", "serving", "draining"];

const getEnumName = (value) => value.split("_").at(-1).toLowerCase();
const formatCount = (value) => Math.round(Number(value)).toLocaleString("en-US");
// Only answered queries have a latency.
const formatLatency = (milliseconds) => (milliseconds > 0 ? `${milliseconds.toFixed(1)} ms` : "-");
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

// By name and severity, in the order of appearance: the problems of the last status that had them.
const recentProblems = new Map();

function renderProblems({ problems }) {
  const now = performance.now();
  for (const problem of problems) {
    const severity = problem.critical ? "critical" : "warning";
    const key = `${problem.name} ${severity}`;
    const entry = recentProblems.get(key);
    const messages = entry?.timeMs === now ? entry.messages : [];
    recentProblems.set(key, { severity, timeMs: now, messages: [...messages, problem.message] });
  }
  for (const [key, { timeMs }] of recentProblems) {
    if (now - timeMs > PROBLEM_RETENTION_MS) recentProblems.delete(key);
  }
  // The critical problems come first.
  const entries = [...recentProblems.values()].sort((left, right) => compareNames(left.severity, right.severity));
  const health = entries[0]?.severity ?? "healthy";
  setContent("health", markSeverity(health, health));
  setContent(
    "warnings",
    entries.flatMap(({ severity, timeMs, messages }) => {
      const age = timeMs === now ? "" : ` (last seen ${Math.round((now - timeMs) / 1000)} s ago)`;
      return messages.map((message) => createElement("p", { className: `alert ${severity}` }, message, age));
    }),
  );
}

function renderSummary(status) {
  setContent("leader", `controller ${status.leader}`);
  const hasNoRouter = status.routers.length === 0;
  const hasProblem = (name) => status.problems.some((problem) => problem.name === name);
  const countRunning = (running, missing, severity) =>
    markSeverity(`${running.length} of ${running.length + missing.length}`, severity || (missing.length > 0 && "warning"));
  const liveCount = status.nodes.filter((node) => node.live).length;
  // Without a router, no process measures the queries.
  const ifMeasured = (figure) => (hasNoRouter ? markSeverity("unknown", "critical") : figure);
  const figures = {
    Epoch: status.epoch,
    "Log position": Number(status.log_position) > 0 ? formatCount(status.log_position) : "unknown",
    "Answered QPS": ifMeasured(formatCount(status.query_qps)),
    "Failed QPS": ifMeasured(formatErrorRate(status.failed_qps + status.wrong_space_qps, "critical")),
    "Rejected QPS": ifMeasured(formatErrorRate(status.rejected_qps, "warning")),
    "Fallback QPS": ifMeasured(formatCount(status.fallback_qps)),
    "Worst p99": ifMeasured(
      markSeverity(
        formatLatency(Math.max(...status.routers.map((router) => router.p99_ms))),
        hasProblem("latency_high") && "warning",
      ),
    ),
    Routers: countRunning(
      status.routers,
      status.missing_routers,
      hasNoRouter ? "critical" : hasProblem("one_router") && "warning",
    ),
    Controllers: countRunning(status.controllers, status.missing_controllers),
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

function describeRollout({ rollout, active }) {
  if (!rollout) return active ? `${active.version}: active` : "No version has been rolled out.";
  const { warm_replica_count: value, planned_replica_count: max } = rollout;
  const phase = getEnumName(rollout.phase);
  const details = [
    `${rollout.version}: ${phase}`,
    max > 0 && `${value} of ${max} replicas warm`,
    rollout.waiting_for && `waiting for ${rollout.waiting_for}`,
    rollout.reason,
    phase === "rejected" && `started at ${formatTime(rollout.start_time_ms)}`,
  ];
  return [
    max > 0 ? createElement("progress", { max, value }) : "",
    markSeverity(details.filter(Boolean).join(" · "), phase === "rejected" && "warning"),
  ];
}

// The column of the alias, which a cluster with only the default one lacks.
const getAliasColumn = (status) => (status.aliases.length > 1 ? { Alias: (row) => row.alias } : {});

function renderRollouts(status) {
  const createLabel = (alias) => (status.aliases.length > 1 ? createElement("b", {}, alias) : "");
  setContent(
    "rollout",
    status.aliases.map((alias) => createElement("p", {}, createLabel(alias.alias), describeRollout(alias))),
  );
  setContent(
    "refusals",
    status.refused_rollouts.map(({ command, version, alias, time_ms: timeMs, reason }) =>
      createElement(
        "p",
        { className: "alert warning" },
        `${command} ${version} was refused at ${formatTime(timeMs)} for alias ${alias}: ${reason}`,
      ),
    ),
  );
}

function renderVersions(versions, status) {
  renderTable("versions", versions, {
    ...getAliasColumn(status),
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
    "Missing vectors": (version) => formatCount(version.missing_vector_count),
    "Fewest serving replicas": ({ min_serving_replica_count: count, role }) =>
      markSeverity(count, role !== "next" && count < status.min_replicas && "critical"),
  });
  getElement("spaces").parentElement.hidden = status.spaces.length === 0;
  renderTable("spaces", status.spaces, {
    Space: (space) => space.name,
    Dimension: (space) => space.dimension,
    Probes: (space) => space.probe_count || (space.unverified ? "unverified" : "none"),
  });
  const recalls = status.aliases.flatMap(({ alias, live_recall: rows }) => rows.map((row) => ({ ...row, alias })));
  getElement("recall").parentElement.hidden = recalls.length === 0;
  renderTable("recall", recalls, {
    ...getAliasColumn(status),
    Requests: (recall) => recall.kind,
    Recall: ({ mean, standard_error: error, below_target: isLow }) =>
      markSeverity(`${mean.toFixed(3)} ± ${error.toFixed(3)}`, isLow && "warning"),
    Samples: (recall) => recall.query_count,
  });
}

// One column per shard and one row per zone. A slot holds that zone's replica of each version.
function createGrid(nodes, versions) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort(compareNames);
  const shards = [];
  const addShardsUpTo = (shardCount) => {
    while (shards.length < shardCount) shards.push(zones.map(() => []));
  };
  versions.forEach((version) => addShardsUpTo(version.shard_count));
  for (const node of nodes) {
    for (const replica of node.replicas) {
      const role = versions.find((version) => version.version === replica.version)?.role;
      if (!role) continue;
      const state = getEnumName(replica.state);
      const title = `shard ${replica.shard} of ${replica.version} on ${node.name}: ${state}`;
      const swatch = createSwatch(`${role} ${state}`, `${title} ${replica.error}`.trim());
      addShardsUpTo(replica.shard + 1);
      shards[replica.shard][zones.indexOf(node.zone)].push(swatch);
    }
  }
  const createBox = (className, ...children) => createElement("div", { className }, ...children);
  const zoneNames = zones.map((zone) => createBox("zone-name", zone));
  return createBox(
    "shards",
    createBox("shard zone-names", createBox("shard-number", "shard"), zoneNames),
    ...shards.map((slots, shard) =>
      createBox("shard", createBox("shard-number", shard), slots.map((slot) => createBox("slot", slot))),
    ),
  );
}

function renderGrids(versions, { aliases, nodes }) {
  setContent(
    "grid",
    aliases.flatMap(({ alias }) => [
      aliases.length > 1 ? createElement("h3", {}, alias) : "",
      createGrid(nodes, versions.filter((version) => version.alias === alias)),
    ]),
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
  const isMissing = (router) => status.missing_routers.includes(router);
  const ifLive = (getCell) => (router) => (isMissing(router) ? "-" : getCell(router));
  renderTable("routers", sortByName([...status.routers, ...status.missing_routers]), {
    Router: (router) => router.name,
    Address: (router) => router.grpc_address,
    Epoch: (router) =>
      router.epoch_confirmed ? "current" : markSeverity(isMissing(router) ? "down" : "behind", "warning"),
    QPS: ifLive((router) => formatCount(router.query_qps)),
    Failed: ifLive((router) => formatErrorRate(router.failed_qps + router.wrong_space_qps, "critical")),
    Rejected: ifLive((router) => formatErrorRate(router.rejected_qps, "warning")),
    "Fallback QPS": ifLive((router) => formatCount(router.fallback_qps)),
    p99: (router) => formatLatency(router.p99_ms),
  });
  renderTable("nodes", sortByName(status.nodes), {
    Node: (node) => node.name,
    State: (node) => [node.live ? "live" : markSeverity("down", "critical"), node.draining ? ", draining" : ""],
    Zone: (node) => node.zone,
    Replicas: ({ replicas, auxiliary_replicas: auxiliary }) =>
      auxiliary?.length ? `${replicas.length} + ${auxiliary.length} auxiliary` : replicas.length,
    "Index memory": ({ index_bytes: value, index_memory_limit_bytes: max }) => [
      createElement("meter", { max, value }),
      `${formatSize(value)} of ${formatSize(max)}`,
    ],
    Peak: (node) => formatSize(node.peak_index_bytes),
    Changes: (node) => formatSize(node.live_bytes),
    "Log on disk": (node) => formatSize(node.log_disk_bytes),
    Disk: (node) => (node.disk_full ? markSeverity("full", "warning") : node.live ? "ok" : "-"),
    "Log lag": (node) => (node.live ? formatCount(node.log_lag) : "-"),
    "Resident set": (node) => formatSize(node.resident_set_bytes),
  });
}

function renderStatus(status) {
  const versions = status.aliases.flatMap((alias) =>
    VERSION_ROLES.filter((role) => alias[role]).map((role) => ({ ...alias[role], role, alias: alias.alias })),
  );
  renderProblems(status);
  renderSummary(status);
  renderRollouts(status);
  renderVersions(versions, status);
  renderGrids(versions, status);
  renderProcesses(status);
  renderTable("history", [...status.history].reverse(), {
    Epoch: (activation) => activation.epoch,
    Time: (activation) => formatTime(activation.time_ms),
    Cause: (activation) => (activation.rollback ? "rollback" : "rollout"),
    ...getAliasColumn(status),
    Version: (activation) => activation.version,
    Space: (activation) => activation.space,
  });
}

let adminToken = "";
// By performance.now(), when the status on the page was read.
let statusTimeMs = null;
// The pages of the other controllers, as last known. They outlive this controller.
let otherPages = [];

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

// Links to the leader if this controller knows it, and to each other controller if it does not answer.
async function createControllerLinks(isReachable) {
  const leader = isReachable ? await fetchJson("v1/leader").catch(() => null) : null;
  if (leader && !otherPages.some(({ name }) => name === leader.name)) otherPages.push(leader);
  return (leader ? [leader] : isReachable ? [] : otherPages)
    .filter(({ url }) => /^https?:\/\//.test(url))
    .flatMap(({ name, url }) => [". ", createElement("a", { href: url }, `Open the page of ${name}`)]);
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
    const status = await fetchJson("v1/status");
    renderStatus(status);
    otherPages = status.controllers.filter(({ name }) => name !== status.leader);
    statusTimeMs = performance.now();
    document.querySelector("main").hidden = false;
    getElement("error").hidden = true;
  } catch (error) {
    const isReachable = error.name === "Error";
    const cause = isReachable ? error.message : "this controller does not answer";
    setContent("error", `Cannot read the status: ${cause}`, await createControllerLinks(isReachable));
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
