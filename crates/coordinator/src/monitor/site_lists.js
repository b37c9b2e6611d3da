// Shows lists of sites, and one site's part in each round. A list has the form "1-5,8", with IDs of 64 bits.

import { createElement, fillTable, getElement, setText } from "./elements.js";

// A longer list is collapsed.
const SHOWN_RANGE_COUNT = 40;
const OUTCOMES_OF_OFFERS = { committed: "accepted", aborted: "offered, and the round was aborted" };

function hasSite(list, site) {
  const ranges = list.split(",").filter(Boolean).map((range) => range.split("-").map(BigInt));
  return ranges.some(([first, last = first]) => first <= site && site <= last);
}

export function createSiteList(label, list, className = "") {
  const ranges = list.split(",");
  const text = `${label} ${ranges.slice(0, SHOWN_RANGE_COUNT).join(", ")}`;
  if (ranges.length <= SHOWN_RANGE_COUNT) return createElement("li", { className }, text);
  const summary = createElement("summary", {}, "more");
  return createElement("li", { className }, text, createElement("details", {}, summary, ranges.slice(SHOWN_RANGE_COUNT).join(", ")));
}

function describeOutcome(round, site) {
  const reason = round.excluded.find(({ sites }) => hasSite(sites, site))?.reason;
  if (reason) return reason === "absent" && round.state === "open" ? "no offer yet" : reason.replaceAll("_", " ");
  if (!hasSite(round.invited_sites, site)) return "not invited";
  return `${OUTCOMES_OF_OFFERS[round.state] ?? "offered"}${hasSite(round.outlier_sites, site) ? " (outlier)" : ""}`;
}

export function drawSiteLookup(rounds) {
  const text = getElement("site-query").value.trim();
  const isValid = /^[0-9]+$/.test(text);
  setText("site-error", isValid || !text ? "" : "A site ID is a whole number.");
  getElement("site-rounds").hidden = !isValid;
  if (!isValid) return;
  const rows = rounds.map((round) => [round.round, describeOutcome(round, BigInt(text))]);
  fillTable("site-rounds", ["Round", `Site ${text}`], rows);
}
