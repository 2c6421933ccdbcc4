// Polls status.json and draws it. Addresses and errors can hold any text, so values reach the
// document only through `textContent`.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 60;
// Replies that are further apart leave a gap in the charts.
const MAX_SAMPLE_INTERVAL_S = 4;
const MAX_TABLE_COUNT = 20;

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
  title: "Reads on this node",
  unit: "per second",
  format: formatCount,
  measure: measureRate((status) => status.read_count),
};
const MEDIAN_LATENCY = {
  title: "Commit latency, median",
  unit: "ms",
  format: formatMillis,
  measure: measureLatency("commit_latency_buckets", 0.5),
};
const TAIL_LATENCY = { ...MEDIAN_LATENCY, title: "Commit latency, p99", measure: measureLatency("commit_latency_buckets", 0.99) };
const READ_LATENCY = { ...MEDIAN_LATENCY, title: "Read latency, p99", measure: measureLatency("read_latency_buckets", 0.99) };
const LAG = {
  title: "Lag",
  unit: "ms",
  format: formatCount,
  measure: (status) => (status.is_lag_known ? Number(status.info.lag_ms) : null),
};
const CHARTS_BY_ROLE = {
  primary: [COMMIT_RATE, MEDIAN_LATENCY, TAIL_LATENCY, READ_RATE, READ_LATENCY],
  follower: [LAG, REPLAY_RATE, READ_RATE, READ_LATENCY],
};
const STATE_CLASSES = { serving: "good", streaming: "good", connected: "good", halted: "bad", stalled: "bad", disconnected: "bad", absent: "bad" };
const HEALTH_CLASSES = { ok: "good", degraded: "warning", failing: "bad" };

function measureRate(getCount) {
  return (status, previous) =>
    Math.max(0, getCount(status) - getCount(previous)) / (status.uptime_seconds - previous.uptime_seconds);
}

// Interpolates inside a bucket, as `histogram_quantile` of Prometheus does.
function measureLatency(field, quantile) {
  return (status, previous) => {
    const bounds = status.latency_bounds_micros;
    const counts = status[field].map((total, index) => total - previous[field][index]);
    let rank = quantile * counts.reduce((sum, count) => sum + count);
    for (const [index, count] of counts.entries()) {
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
  const severity = HEALTH_CLASSES[info.health];
  document.title = `${info.role} ${status.address} · Waybill`;
  setText("address", status.address);
  setText("role", info.role, "badge");
  setText("state", info.state.replaceAll("_", " "), "badge");
  setText("health", info.health, `badge ${severity}`);
  const lines = [...status.problems];
  if (info.last_error && !lines.some((line) => line.includes(info.last_error))) lines.push(`last error: ${info.last_error}`);
  drawNotice(lines.map((line) => line[0].toUpperCase() + line.slice(1)), severity === "bad" ? "bad" : "warning");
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
  const isGap = (status, previous) => status.uptime_seconds - previous.uptime_seconds > MAX_SAMPLE_INTERVAL_S;
  const samples = history.slice(1);
  const values = samples.map((status, index) => (isGap(status, history[index]) ? null : measure(status, history[index])));
  const peak = Math.max(0, ...values);
  const latest = values.at(-1) ?? null;
  chart.querySelector("h2").textContent = title;
  chart.querySelector(".unit").textContent = unit;
  if (latest !== null) chart.querySelector("strong").textContent = format(latest);
  const hasValues = values.some((value) => value !== null);
  const duration = Math.round(history.at(-1).uptime_seconds - history[0].uptime_seconds);
  chart.querySelector("small").textContent = hasValues ? `Peak ${format(peak)} in the last ${duration} s` : "No samples yet";
  if (hasValues && values.length > 1) {
    const startTime = samples[0].uptime_seconds;
    const getX = (index) => (100 * (samples[index].uptime_seconds - startTime)) / (samples.at(-1).uptime_seconds - startTime);
    const formatPoint = (index) => `${getX(index)},${100 - (85 * values[index]) / (peak || 1)}`;
    const endIndexes = [...values.keys()].filter((index) => index > 0 && values[index] !== null && values[index - 1] !== null);
    const formatLine = (index) => `M${formatPoint(index - 1)}L${formatPoint(index)}`;
    chart.querySelector(".line").setAttribute("d", endIndexes.map(formatLine).join(""));
    chart.querySelector(".area").setAttribute("d", endIndexes.map((index) => `${formatLine(index)}V100H${getX(index - 1)}Z`).join(""));
  }
  return chart;
}

// `kind` is "follower" or "voter".
function parsePeers(info, kind) {
  const parsePair = (pair) => pair.split(/=(.*)/, 2);
  const parsePeer = (_, index) => Object.fromEntries(info[`${kind}${index}`].split(/,(?=\w+=)/).map(parsePair));
  const peers = Array.from({ length: Number(info[`${kind}_count`]) }, parsePeer);
  return peers.sort((left, right) => left.address.localeCompare(right.address));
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
  const followers = parsePeers(info, "follower");
  for (const follower of followers) {
    const numbers = [follower.applied_lsn, follower.durable_lsn, Math.max(0, info.applied_lsn - follower.applied_lsn)];
    rows.push(createRow("downstream", follower.address, "follower", follower.state, numbers));
  }
  for (const voter of parsePeers(info, "voter")) {
    const isListed = [info, ...followers].some((node) => node.node_id === voter.node_id) || voter.address === info.primary_address;
    // Only the primary knows whether a voter is connected.
    if (!isListed) rows.push(createRow("", voter.address, "voter", info.role === "primary" ? "absent" : ""));
  }
  setChildren("topology", rows);
  setText("quorum", `· voters: ${info.voter_count} · synchronous followers: ${info.sync_followers}`);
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
    ["Backup from this node", info.backup_age_s ? `${formatDuration(info.backup_age_s)} ago` : "none"],
  ]);
  drawList("storage", [
    ["Free disk space", status.disk_available_bytes === null ? "unknown" : formatBytes(status.disk_available_bytes)],
    ["Table files", formatBytes(info.store_file_bytes)],
    ["Memtables", formatBytes(info.store_memtable_bytes)],
    ["Retained log", formatBytes(info.log_retained_bytes)],
    ["First retained LSN", formatCount(info.first_retained_lsn)],
    ["Checkpoint LSN", formatCount(info.checkpoint_lsn)],
  ]);
  const createTableRow = ([name, rowCount, fileBytes]) => {
    const row = createElement("tr", "");
    row.append(createElement("td", name), createElement("td", formatCount(rowCount), "number"), createElement("td", formatBytes(fileBytes), "number"));
    return row;
  };
  const tables = status.tables.toSorted((left, right) => right[2] - left[2] || right[1] - left[1]);
  setChildren("tables", tables.slice(0, MAX_TABLE_COUNT).map(createTableRow));
  const errors = Object.entries(status.error_counts).filter(([, count]) => count > 0);
  errors.sort(([, left], [, right]) => right - left);
  drawList("errors", errors.length > 0 ? errors.map(([code, count]) => [code, formatCount(count)]) : [["None", ""]]);
}

async function fetchStatus() {
  // `fetch` rejects a relative URL if the address of the page holds a password.
  const url = new URL("status.json", location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => null);
  if (!response) throw new Error("The node does not answer");
  if (response.status === 401) throw new Error("The node refuses the password; reload the page to enter another");
  if (!response.ok) throw new Error(`The node answers with HTTP status ${response.status}`);
  return response.json();
}

let history = [];
let replyTimeMs = null;
for (;;) {
  try {
    const status = await fetchStatus();
    replyTimeMs = Date.now();
    // Counters restart with the process, and LSNs can jump with the term.
    const isComparable = ({ info }) => info.run_id === status.info.run_id && info.term === status.info.term;
    history = [...history.filter(isComparable).slice(-HISTORY_LENGTH), status];
    drawHeader(status);
    setChildren("charts", CHARTS_BY_ROLE[status.info.role].map((chart) => createChart(chart, history)));
    drawTopology(status);
    drawDetails(status);
    document.body.className = "";
  } catch (error) {
    setText("state", "", "badge");
    setText("health", "unknown", "badge bad");
    const age = replyTimeMs === null ? "" : ` The figures below are ${formatDuration((Date.now() - replyTimeMs) / 1000)} old.`;
    drawNotice([`${error.message}.${age}`], "bad");
    document.body.className = "stale";
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
