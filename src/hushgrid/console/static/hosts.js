// The hosts. A fleet of one cell has a square for each host. Any other has its sites, with a square for each
// cell, and a cell's missing hosts are fetched when it is chosen.

import { get, isOperator, nameOf } from "./api.js";
import { button, byId, element, fill, number } from "./text.js";

const MOST_SQUARES = 2500;
const MOST_NAMED = 10;
const MOST_LISTED = 200;
const MOST_LABELLED = 100;
const MANY_MISSING = 0.05; // of a cell's hosts
const NO_SITE = "Run by the leader";
let cells = [];
let chosenCell, interval, listedFor;

const sum = (values) => values.reduce((total, value) => total + value, 0);
const hostsIn = ({ up, slow, gone }) => up + slow + gone;
const byRelease = ({ hosts }) => Object.entries(hosts).map(([release, count]) => `${number(count)} on ${release}`).join(", ");
const stateOf = (up, all) => (up <= all / 2 ? "gone" : up < (1 - MANY_MISSING) * all ? "slow" : "up");

function squares(things) {
  const size = things.length <= MOST_LABELLED ? "large" : cells.length ? "small" : "tiny";
  const square = ({ label, state, title, choose }) => {
    const made = choose ? button("", choose) : element("i", "");
    made.dataset.label = label;
    return Object.assign(made, { className: state, title, textContent: size === "large" ? label : "" });
  };
  return element("div", `squares ${size}`, ...things.map(square));
}

function eachHost(hosts) {
  // A viewer gets only the counts.
  const unnamed = (state) => Array(Math.min(MOST_SQUARES, hosts.counts[state] ?? 0)).fill({ label: "", state, title: state });
  const listed = (state) => hosts[state].map((host) => ({ label: host, state, title: `${nameOf("host", host)}: ${state}` }));
  const all = ["gone", "slow", "up"].flatMap((state) => (hosts[state]?.length ? listed(state) : unnamed(state)));
  return [squares(all.slice(0, MOST_SQUARES).sort((a, b) => a.label - b.label))];
}

function eachSite() {
  const hasSites = cells.some((cell) => cell.site);
  const names = [...new Set(cells.map((cell) => cell.site))].sort((a, b) => !a - !b || a.localeCompare(b));
  return names.map((site) => {
    const own = cells.filter((cell) => cell.site === site);
    const [up, all] = [sum(own.map((cell) => cell.up)), sum(own.map(hostsIn))];
    const count = element("span", stateOf(up, all), `${number(up)} of ${number(all)} hosts up`);
    const heading = element("p", "", element("b", "", site ? `Site ${site} ` : `${NO_SITE} `), count, `, in ${number(own.length)} ${own.length > 1 ? "cells" : "cell"}`);
    const square = (cell) => ({
      label: cell.cell, state: stateOf(cell.up, hostsIn(cell)), title: nameOf("cell", cell.cell), choose: () => choose(cell.cell),
    });
    return element("div", "site", hasSites ? heading : "", squares(own.map(square)));
  });
}

function missingLine({ host, agents_left_out: agents, why }) {
  const leftOut = agents > 1 ? `${number(agents)} agents left out` : agents ? "left out" : "";
  return element("p", "", `${nameOf("host", host)}: ${[leftOut, why].filter(Boolean).join("; ")}`);
}

async function showChosen() {
  const cell = cells.find((each) => each.cell === chosenCell);
  byId("chosen").hidden = !cell;
  if (!cell) return;
  const { up, slow, gone, concentrator, pair, releases } = cell;
  const runner = concentrator === null ? "no concentrator" : nameOf("concentrator", concentrator);
  const counts = `${number(up)} up, ${number(slow)} slow, ${number(gone)} gone`;
  const parts = [counts, `${runner}, pair of brokers ${pair}`, ...(releases ? [byRelease(releases)] : [])];
  byId("chosen").querySelector("b").textContent = `${nameOf("cell", cell.cell)}: ${parts.join("; ")}`;
  const key = `${cell.cell} ${interval} ${counts}`;
  if (!isOperator || key === listedFor) return;
  const list = byId("chosen").querySelector("div");
  const missing = await get(`cells/${cell.cell}/missing`).catch((error) => list.replaceChildren(error.message));
  if (!missing || cell.cell !== chosenCell) return;
  listedFor = key;
  const more = missing.length > MOST_LISTED ? `and ${number(missing.length - MOST_LISTED)} more` : "";
  list.replaceChildren(...missing.slice(0, MOST_LISTED).map(missingLine), missing.length ? more : "No host is missing.");
}

async function choose(cell) {
  [chosenCell, listedFor] = [cell, null];
  byId("chosen").querySelector("div").replaceChildren();
  await showChosen();
  byId("chosen").scrollIntoView({ block: "nearest" });
}

function named(state, numbers, count) {
  const some = cells.length ? [] : numbers.slice(0, MOST_NAMED).map((host) => nameOf("host", host));
  const more = some.length && count > some.length ? ` and ${number(count - some.length)} more` : "";
  return element("p", "", element("b", state, `${number(count)} ${state === "slow" ? "slow or silent" : state}${some.length ? ": " : ""}`), some.join(", ") + more);
}

function notes(hosts, releases, newest) {
  const troubles = ["gone", "slow"].filter((state) => hosts.counts[state]);
  const lines = troubles.map((state) => named(state, hosts[state], hosts.counts[state]));
  const note = (text) => lines.push(element("p", "quiet", text));
  if (hosts.agents_missing) note(`Homes and generators on them: ${number(hosts.agents_missing)}`);
  if (cells.length) note("A square is a cell: amber if over 5% of its hosts are missing, red from half. Choose one to see its hosts.");
  if (releases) note(`Software releases: ${byRelease(releases)}`);
  if (!hosts.slow && newest?.homes_left_out) note(`The newest record leaves out ${number(newest.homes_left_out)} homes.`);
  if (!hosts.slow) note("This count can lag by a minute. Only the leader's console knows which hosts are slow, and of any beyond cell 0.");
  return lines;
}

export function showHosts({ coordinator, newest }) {
  const { hosts, releases } = coordinator ?? {};
  cells = coordinator?.cells.filter(hostsIn) ?? [];
  interval = newest?.interval;
  byId("hosts").parentNode.classList.toggle("wide", cells.length > MOST_LABELLED);
  fill(byId("hosts"), [cells.length ? cells : hosts], () => (cells.length ? eachSite() : hosts ? eachHost(hosts) : []));
  fill(byId("hosts-in-trouble"), [hosts, releases, cells.length, newest?.homes_left_out], () => (hosts ? notes(hosts, releases, newest) : []));
  const inCells = cells.length ? `, in ${number(cells.length)} cells` : "";
  byId("hosts-note").textContent = hosts
    ? `${number(hosts.counts.up)} of ${number(sum(Object.values(hosts.counts)))} ${hosts.slow ? "up" : "connected"}${inCells}`
    : "unknown while the coordinator is silent";
  return showChosen();
}
