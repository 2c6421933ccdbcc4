// Polls status.json and draws it. Addresses and errors can hold any text, so values reach the
// document only through `textContent`.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 60;

const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const formatMillis = (value) => (value < 100 ? value.toFixed(1) : formatCount(value));

// `measure` receives two consecutive replies, and returns null if it has no value.
const COMMIT_RATE = {
  title: "Commits",
  unit: "per second",
  format: formatCount,
  measure: measureRate((status) => status.commit_count),
};
const REPLAY_RATE = {
  title: "Frames applied",
  unit: "per second",
  format: formatCount,
  measure: measureRate((status) => status.info.applied_lsn),
};
const READ_RATE = {
  title: "Reads",
  unit: "per second",
  format: formatCount,
  measure: measureRate((status) => status.read_count),
};
const MEDIAN_LATENCY = {
  title: "Commit latency, median",
  unit: "ms",
  format: formatMillis,
  measure: measureLatency(0.5),
};
const TAIL_LATENCY = { ...MEDIAN_LATENCY, title: "Commit latency, p99", measure: measureLatency(0.99) };
const LAG = {
  title: "Lag",
  unit: "ms",
  format: formatCount,
  measure: (status) => (status.is_lag_known ? Number(status.info.lag_ms) : null),
};
const CHARTS_BY_ROLE = {
  primary: [COMMIT_RATE, MEDIAN_LATENCY, TAIL_LATENCY, READ_RATE],
  follower: [LAG, REPLAY_RATE, READ_RATE],
};
const STATE_CLASSES = { serving: "good", streaming: "good", connected: "good", halted: "bad", stalled: "bad", disconnected: "bad" };

function measureRate(getCount) {
  return (status, previous) =>
    Math.max(0, getCount(status) - getCount(previous)) / (status.uptime_seconds - previous.uptime_seconds);
}

// Interpolates inside a bucket, as `histogram_quantile` of Prometheus does.
function measureLatency(quantile) {
  return (status, previous) => {
    const bounds = status.latency_bounds_micros;
    let rank = quantile * (status.commit_count - previous.commit_count);
    for (const [index, total] of status.latency_buckets.entries()) {
      const count = total - previous.latency_buckets[index];
      if (count > 0 && rank <= count) {
        const lower = bounds[index - 1] ?? 0;
        return (lower + ((bounds[index] ?? lower) - lower) * (rank / count)) / 1000;
      }
      rank -= count;
    }
    return null;
  };
}

function formatBytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${(value / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${units[exponent]}`;
}

function formatDuration(seconds) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [name, length] = units.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${name}`;
}

function createElement(tag, textContent, className = "") {
  return Object.assign(document.createElement(tag), { textContent, className });
}

// Leaves equal content alone, so that a selection survives and a screen reader stays quiet.
function setChildren(id, children) {
  const element = document.getElementById(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}

function setText(id, text, className = "") {
  setChildren(id, [text]);
  document.getElementById(id).className = className;
}

function drawList(id, entries) {
  setChildren(id, entries.flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]));
}

function drawNotice(lines, severity) {
  setText("notice", lines.join("\n"), `notice ${severity}`);
  document.getElementById("notice").hidden = lines.length === 0;
}

function drawHeader(status) {
  const { info } = status;
  const severity = status.health_problem ? "bad" : status.readiness_problem ? "warning" : "good";
  document.title = `${info.role} ${status.address} · Waybill`;
  setText("address", status.address);
  setText("role", info.role, "badge");
  setText("state", info.state.replaceAll("_", " "), `badge ${severity}`);
  const lines = [
    status.health_problem && `Unhealthy: ${status.health_problem}`,
    status.readiness_problem && `Not ready: ${status.readiness_problem}`,
    info.progress && `Progress: ${info.progress}`,
    info.last_error && `Last error: ${info.last_error}`,
  ];
  drawNotice(lines.filter(Boolean), status.health_problem ? "bad" : "warning");
  const identity = [
    `Version ${info.version}`,
    `up ${formatDuration(status.uptime_seconds)}`,
    `term ${info.term}`,
    `node ${info.node_id}`,
    `database ${info.database_id || "not seeded"}`,
  ];
  setText("identity", identity.join(" · "));
}

function createChart({ title, unit, format, measure }, history) {
  const chart = document.getElementById("chart").content.cloneNode(true);
  const values = history.slice(1).map((status, index) => measure(status, history[index]));
  const peak = Math.max(0, ...values);
  const latest = values.at(-1) ?? null;
  chart.querySelector("h2").textContent = title;
  chart.querySelector(".unit").textContent = unit;
  if (latest !== null) chart.querySelector("strong").textContent = format(latest);
  const hasValues = values.some((value) => value !== null);
  const duration = Math.round(history.at(-1).uptime_seconds - history[0].uptime_seconds);
  chart.querySelector("small").textContent = hasValues ? `Peak ${format(peak)} in the last ${duration} s` : "No samples yet";
  if (hasValues && values.length > 1) {
    const formatPoint = (value, index) => `${(100 * index) / (values.length - 1)},${100 - (85 * value) / (peak || 1)}`;
    const line = `M${values.map(formatPoint).join("L")}`;
    chart.querySelector(".line").setAttribute("d", line);
    chart.querySelector(".area").setAttribute("d", `${line}V100H0Z`);
  }
  return chart;
}

function parseFollowers(info) {
  const parsePair = (pair) => pair.split(/=(.*)/, 2);
  const parseFollower = (_, index) => Object.fromEntries(info[`follower${index}`].split(/,(?=\w+=)/).map(parsePair));
  const followers = Array.from({ length: Number(info.follower_count) }, parseFollower);
  return followers.sort((left, right) => left.address.localeCompare(right.address));
}

function drawTopology({ address, info }) {
  const createRow = (className, address, relation, state, numbers = []) => {
    const row = createElement("tr", "", className);
    row.append(createElement("td", address), createElement("td", relation));
    row.append(createElement("td", state.replaceAll("_", " "), STATE_CLASSES[state] ?? "warning"));
    for (const index of [0, 1, 2]) row.append(createElement("td", index in numbers ? formatCount(numbers[index]) : ""));
    return row;
  };
  const rows = [];
  if (info.role === "follower") {
    const upstream = info.upstream_address || info.primary_address;
    if (upstream !== info.primary_address) rows.push(createRow("", info.primary_address, "primary", ""));
    const relation = upstream === info.primary_address ? "primary" : "upstream";
    rows.push(createRow("", upstream, relation, info.upstream_address ? "connected" : "disconnected"));
  }
  rows.push(createRow("self", address, "this node", info.state, [info.applied_lsn, info.durable_lsn]));
  for (const follower of parseFollowers(info)) {
    const numbers = [follower.applied_lsn, follower.durable_lsn, Math.max(0, info.applied_lsn - follower.applied_lsn)];
    rows.push(createRow("downstream", follower.address, "follower", follower.state, numbers));
  }
  setChildren("topology", rows);
}

function drawDetails(status) {
  const { info } = status;
  drawList("activity", [
    ["Open imports", formatCount(info.open_import_count)],
    ["Open snapshots", formatCount(info.snapshot_count)],
    ["Client connections", formatCount(info.connection_count)],
    ["Commits", formatCount(status.commit_count)],
    ["Reads", formatCount(status.read_count)],
    ["Re-seeds", formatCount(info.reseed_count)],
  ]);
  drawList("storage", [
    ["Free disk space", status.disk_available_bytes === null ? "unknown" : formatBytes(status.disk_available_bytes)],
    ["Table files", formatBytes(info.store_file_bytes)],
    ["Rows in memory", formatBytes(info.store_memtable_bytes)],
    ["Retained log", formatBytes(info.log_retained_bytes)],
    ["First retained LSN", formatCount(info.first_retained_lsn)],
    ["Checkpoint LSN", formatCount(info.checkpoint_lsn)],
  ]);
  const errors = Object.entries(status.error_counts).filter(([, count]) => count > 0);
  errors.sort(([, left], [, right]) => right - left);
  drawList("errors", errors.length > 0 ? errors.map(([code, count]) => [code, formatCount(count)]) : [["None", ""]]);
}

async function fetchStatus() {
  // `fetch` rejects a relative URL if the address of the page holds a password.
  const url = new URL("status.json", location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

let history = [];
for (;;) {
  try {
    const status = await fetchStatus();
    // Counters restart with the process, and LSNs can jump with the term.
    const isComparable = ({ info }) => info.run_id === status.info.run_id && info.term === status.info.term;
    history = [...history.filter(isComparable).slice(-HISTORY_LENGTH), status];
    drawHeader(status);
    setChildren("charts", CHARTS_BY_ROLE[status.info.role].map((chart) => createChart(chart, history)));
    drawTopology(status);
    drawDetails(status);
    document.body.className = "";
  } catch (error) {
    setText("state", "unreachable", "badge bad");
    drawNotice([`The node does not answer (${error.message}). The figures below are outdated.`], "bad");
    document.body.className = "stale";
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
