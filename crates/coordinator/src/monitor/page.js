// Polls status.json and draws it.

import { createElement, fillTable, getElement, setContent, setText } from "./elements.js";
import { drawMetricCharts } from "./metric_charts.js";
import { createSiteList, drawSiteLookup } from "./site_lists.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
// The page says that it is out of date this long after its last reply, even while a request is pending.
const STALE_AFTER_MS = 2500;
const CHART_SECONDS = 120;
// A smaller fall of the progress can come from the timing of reports.
const MIN_PROGRESS_FALL = 0.02;
const STATE_CLASSES = {
  up: "good",
  committed: "good",
  down: "bad",
  catching_up: "bad",
  disk_failing: "bad",
  aborted: "bad",
  unknown: "note",
};
const TOLERANCE_LABELS = ["it survives no lost disk", "it survives 1 lost disk", "it survives 2 lost disks"];
const HEALTH_LABELS = { healthy: "Healthy", degraded: "Degraded", unknown: "Waiting for reports" };
const PHASE_LABELS = { open: "taking offers", closed: "finishing uploads" };
const PERIOD_PARTS = ["between rounds", "until the first offer", "until the cutoff", "until the end"];
const NO_LEADER_REMEDY =
  "no round can open or commit without a leader; start a majority of the coordinators, and check that they reach each other";
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  hourCycle: "h23",
  timeZoneName: "short",
});

let throughputSamples = [];
let staleTimer;
let listedRounds = [];
// The highest progress that this page has shown for the live round.
let peakProgress = {};

function createBar(fraction, label = formatPercent(fraction)) {
  return createElement("div", { className: "bar" }, createElement("progress", { value: fraction }), label);
}

function createState(state) {
  return createElement("span", { className: STATE_CLASSES[state] ?? "" }, state.replaceAll("_", " "));
}

function createItems(texts) {
  return texts.map((text) => createElement("li", {}, text));
}

function formatPercent(fraction) {
  return `${Math.floor(fraction * 100)}%`;
}

function formatSize(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  const value = bytes / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

function formatDuration(milliseconds) {
  const seconds = Math.max(0, milliseconds) / 1000;
  const minutes = Math.floor(seconds / 60);
  if (minutes === 0) return `${seconds.toFixed(1)} s`;
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function formatTime(timeMs, nowMs) {
  return timeMs >= nowMs ? `in ${formatDuration(timeMs - nowMs)}` : `${formatDuration(nowMs - timeMs)} ago`;
}

function joinFacts(...facts) {
  return facts.filter(Boolean).join(" · ");
}

// Site IDs have 64 bits, which a JavaScript number would round.
function parseStatus(text) {
  return JSON.parse(text, (key, value, context) => (key === "site" ? (context?.source ?? value) : value));
}

function drawHealth(text, className, isStale = false) {
  setText("health", text);
  getElement("health").className = `badge ${className}`;
  document.body.classList.toggle("stale", isStale);
}

function markStale(cause) {
  drawHealth(`${cause}: the figures are out of date`, "bad", true);
}

function drawOverview(node, status) {
  const className = { healthy: "good", degraded: "bad", unknown: status.leader ? "note" : "bad" }[status.health];
  drawHealth(status.leader ? HEALTH_LABELS[status.health] : "No leader", className);
  const facts = joinFacts(
    status.leader && `leader ${status.leader}`,
    status.latest_committed_round && `latest committed round ${status.latest_committed_round}`,
    TOLERANCE_LABELS[status.tolerated_failure_count],
    status.under_replicated_slice_count && `${status.under_replicated_slice_count} slices lack a second copy`,
    `served by ${node}`,
  );
  setText("overview", facts);
  // A coordinator that knows a more specific cause gives its own remedy.
  setContent("warnings", createItems(status.leader || status.warnings.length ? status.warnings : [NO_LEADER_REMEDY]));
}

function drawSlices(slices) {
  const cells = slices.map(({ slice, owner, epoch, done_fraction }) => {
    const done = formatPercent(done_fraction);
    return createElement("div", { title: `slice ${slice} on ${owner}, epoch ${epoch}: ${done}`, style: `--done: ${done}` });
  });
  getElement("slices").style.setProperty("--side", slices.length > 1024 ? "3px" : slices.length > 256 ? "8px" : "20px");
  setContent("slices", cells);
}

function estimateEnd(round) {
  const uploads = round.remaining_ms !== null && `about ${formatDuration(round.remaining_ms)}`;
  if (!round.undecided_count) return uploads ? `in ${uploads}` : "unknown while few bytes arrive";
  const events = round.quorum?.reached_at_ms === null ? "the quorum's grace" : "the last offer";
  return `after ${events} or the cutoff${uploads ? `; the offered updates need ${uploads}` : ""}`;
}

function describeNextRound({ leader, live_round: round, next_round_at_ms, opening_error }, nowMs) {
  if (!leader) return "unknown";
  if (opening_error) return "blocked";
  const time = next_round_at_ms > nowMs && formatTime(next_round_at_ms, nowMs);
  return round ? `after round ${round.summary.round} ends${time ? `, ${time} at the earliest` : ""}` : time || "due";
}

function describeQuorum({ site_count, grace_ms, reached_at_ms }, nowMs) {
  const state = reached_at_ms === null ? "not reached" : `reached ${formatTime(reached_at_ms, nowMs)}`;
  return `${site_count} offers with a grace of ${formatDuration(grace_ms)}; ${state}`;
}

function describeRefolding(round) {
  if (!round || round.done_fraction === null) return "";
  if (peakProgress.round !== round.summary.round || peakProgress.fraction < round.done_fraction) {
    peakProgress = { round: round.summary.round, fraction: round.done_fraction };
  }
  const causes = round.refold_causes.join("; ");
  if (peakProgress.fraction - round.done_fraction < MIN_PROGRESS_FALL) return causes && `Some folding is repeated: ${causes}.`;
  const cause = causes || "the sites or the owners of a pass changed";
  return `Progress fell from ${formatPercent(peakProgress.fraction)}, because folding is repeated: ${cause}.`;
}

function drawTimes(status, nowMs) {
  const { live_round: round, schedule } = status;
  const times = {
    Opened: round && formatTime(round.summary.opened_at_ms, nowMs),
    Cutoff: round && formatTime(round.cutoff_at_ms, nowMs),
    Quorum: round?.quorum && describeQuorum(round.quorum, nowMs),
    Deadline: round && formatTime(round.deadline_at_ms, nowMs),
    "Estimated end": round && estimateEnd(round),
    Schedule: schedule ? `every ${formatDuration(schedule.every_ms)}` : "none",
    "Next round": schedule && describeNextRound(status, nowMs),
  };
  const createEntry = ([key, text]) =>
    createElement("div", { key }, createElement("dt", {}, key), createElement("dd", {}, text));
  setContent("round-times", Object.entries(times).filter(([, text]) => text).map(createEntry));
}

// Returns only commands that the cluster would accept. A warning names the cause of `opening_error`.
function describeNextSteps({ leader, schedule, suspension, opening_error, latest_committed_round }, siteCount, rounds) {
  if (!leader || schedule || suspension || opening_error) return "";
  const last = rounds.find((round) => round.kind === "average" && round.invited_count > 0);
  const start = last?.has_step_options
    ? `open a round or set a schedule with the optimizer and the updates that \`shardfold round show ${last.round}\` lists`
    : "start one round with `shardfold round open`, or all with `shardfold schedule set --every 20m`";
  const steps = [
    siteCount === 0 && "invite sites with `shardfold site invite 1-4`",
    !latest_committed_round && "commit the initial weights with `shardfold model publish FILE`",
    siteCount > 0 && start,
  ];
  return `Next: ${steps.filter(Boolean).join(", then ")}.`;
}

function drawRound(status, siteCount, rounds) {
  const { leader, live_round: round } = status;
  const isMeasured = Boolean(round) && round.done_fraction !== null;
  getElement("round-details").hidden = !isMeasured;
  setContent("round-progress", isMeasured ? [createBar(round.done_fraction)] : []);
  setText("refolding", describeRefolding(round));
  setContent("findings", createItems(round?.findings ?? []));
  if (!round) {
    setText("round-title", leader ? "No round is running" : "Whether a round is running is unknown");
    return setText("round-summary", describeNextSteps(status, siteCount, rounds));
  }
  const { state, offered_count, accepted_count, refused_count } = round.summary;
  setText("round-title", `Round ${round.summary.round}`);
  const facts = joinFacts(
    leader ? PHASE_LABELS[state] : "as this coordinator last knew it",
    `${round.invited_count} invited, ${offered_count} offered, ${accepted_count} accepted, ${refused_count} refused`,
    !isMeasured && "progress unknown",
  );
  setText("round-summary", facts);
  drawSlices(round.slices);
  const passRows = round.passes.map((pass) => [
    `${pass.group_index}${pass.is_ahead ? " (ahead of its sum)" : ""}`,
    createBar(pass.done_fraction),
  ]);
  fillTable("passes", ["Pass", "Folded, of its offered updates"], passRows);
  const stragglerRows = round.stragglers.map(({ site, lag_ms }) => [site, formatDuration(lag_ms)]);
  fillTable("stragglers", ["Site", "Delay caused"], stragglerRows);
}

function drawThroughput({ leader, nodes }) {
  if (!leader) return setText("throughput", "unknown");
  const [seconds, rate] = [performance.now() / 1000, nodes.reduce((sum, node) => sum + node.site_ingress_rate, 0)];
  const start = Math.max(throughputSamples.at(-1)?.end ?? 0, seconds - STALE_AFTER_MS / 1000);
  throughputSamples = [...throughputSamples.filter(({ end }) => end > seconds - CHART_SECONDS), { start, end: seconds, rate }];
  const peak = Math.max(...throughputSamples.map((sample) => sample.rate));
  const span = Math.ceil(seconds - throughputSamples[0].start);
  setText("throughput", `${formatSize(rate)}/s now, at most ${formatSize(peak)}/s in the last ${span} s`);
  const columns = throughputSamples.map(
    (sample) => `M${sample.start - seconds},100v${(-100 * sample.rate) / (peak || 1)}H${sample.end - seconds}V100z`,
  );
  getElement("chart").setAttribute("viewBox", `${-span} 0 ${span} 100`);
  getElement("chart").firstElementChild.setAttribute("d", columns.join(""));
}

function drawNodes({ nodes, rounds_until_disk_full }) {
  const isReporting = (node) => node.resources && node.state !== "down";
  const rows = nodes.map((node) => {
    const cells = [node.name, node.failure_domain, createState(node.state), node.role === "aggregator" ? node.slice_count : ""];
    if (!isReporting(node)) return [...cells, "", "", "", ""];
    const { memory_bytes, memory_limit_bytes, spool_bytes, disk_available_bytes } = node.resources;
    const memoryLabel = `${formatSize(memory_bytes)} of ${formatSize(memory_limit_bytes)}`;
    const memoryBar = createBar(memory_bytes / (memory_limit_bytes || 1), memoryLabel);
    const ingress = `${formatSize(node.site_ingress_rate)}/s`;
    return [...cells, ingress, memoryBar, formatSize(spool_bytes), formatSize(disk_available_bytes)];
  });
  fillTable("nodes", ["Name", "Failure domain", "State", "Slices", "From sites", "Memory", "Spool", "Free disk"], rows);
  setText("disk", rounds_until_disk_full === null ? "" : `rounds until the disks are full: ${rounds_until_disk_full}`);
}

function sumDurations(round) {
  return round.period_ms.reduce((sum, duration) => sum + duration, 0);
}

// The bar's parts are to the scale of `longestMs`. Expanding it shows their durations and `round explain`.
function createPeriod(round, longestMs) {
  const labels = round.period_ms.map((duration, index) => `${formatDuration(duration)} ${PERIOD_PARTS[index]}`);
  const parts = round.period_ms.map((duration, index) =>
    createElement("span", { className: `part-${index}`, title: labels[index], style: `width: ${(100 * duration) / longestMs}%` }),
  );
  const summary = createElement("summary", {}, createElement("span", { className: "period" }, ...parts));
  const items = createItems([`${labels.join(", then ")}.`, ...round.findings]);
  return createElement("details", {}, summary, createElement("ul", {}, ...items));
}

function createSiteNotes({ excluded, abort_reason, last_offer_site, outlier_sites }) {
  const createExclusion = ({ reason, count, sites }) =>
    createSiteList(`${count} ${reason.replaceAll("_", " ")}: site${count > 1 ? "s" : ""}`, sites);
  const notes = createItems([last_offer_site && `last offer: site ${last_offer_site}`, abort_reason].filter(Boolean));
  const outliers = outlier_sites ? [createSiteList("outlier sites:", outlier_sites, "bad")] : [];
  return createElement("ul", { className: "plain" }, ...excluded.map(createExclusion), ...notes, ...outliers);
}

function describeContent({ is_rollback, kind, accepted_count, invited_count }) {
  if (is_rollback) return "rollback";
  return kind === "average" ? `${accepted_count} of ${invited_count}` : "published model";
}

function drawHistory(rounds, isCurrent) {
  setText("history-note", isCurrent ? "" : "This coordinator has no leader or is catching up, so later rounds may be missing.");
  const ended = rounds.filter((round) => round.period_ms);
  const longestMs = Math.max(1, ...ended.map(sumDurations));
  const rows = ended.map((round) => [
    `${round.round}${round.is_deleted ? " (deleted)" : round.is_pinned ? " (pinned)" : ""}`,
    createState(round.state),
    DATE_FORMAT.format(round.ended_at_ms),
    describeContent(round),
    createSiteNotes(round),
    formatDuration(sumDurations(round)),
    createPeriod(round, longestMs),
  ]);
  fillTable("history", ["Round", "State", "Ended", "Accepted", "Sites", "Period", "Where the time went"], rows);
}

async function refreshPage() {
  const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const { node, now_ms, status, site_count, rounds, earlier_commits, are_rounds_current } = parseStatus(await response.text());
  const allRounds = [...rounds, ...earlier_commits];
  clearTimeout(staleTimer);
  staleTimer = setTimeout(() => markStale("No answer"), STALE_AFTER_MS);
  listedRounds = rounds;
  drawHistory(rounds, are_rounds_current);
  drawSiteLookup(rounds);
  if (!status) return markStale("The leader does not answer");
  drawOverview(node, status);
  drawRound(status, site_count, allRounds);
  drawTimes(status, status.now_ms ?? now_ms);
  drawThroughput(status);
  drawNodes(status);
  drawMetricCharts(allRounds, status.evaluations);
}

const createLegendEntry = (label, index) => createElement("span", {}, createElement("span", { className: `part-${index}` }), label);
setContent("legend", PERIOD_PARTS.map(createLegendEntry));
getElement("site-query").addEventListener("input", () => drawSiteLookup(listedRounds));
for (;;) {
  await refreshPage().catch((error) => {
    console.error(error);
    markStale("This coordinator does not answer");
  });
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
