// The hosts: a square for each, or for each of several cells, and the numbers of those in trouble.

import { givenName, nameOf } from "./api.js";
import { byId, element, number } from "./text.js";

const MOST_SQUARES = 2500;
const MOST_NAMED = 10;
const MANY_MISSING = 0.05; // of a cell's hosts
let shown;

function squares(things) {
  const columns = Math.max(10, Math.ceil(Math.sqrt(things.length * 2.4)));
  byId("hosts").style.cssText = `--columns: ${columns}; --gap: ${columns > 30 ? 1 : 4}px`;
  return things.map(({ label, state, title }) => {
    const square = element("i", state, columns <= 16 ? label : "");
    square.title = title;
    square.addEventListener("click", () => (byId("chosen").textContent = title));
    return square;
  });
}

function eachHost(hosts) {
  // A viewer gets only the counts.
  const unnamed = (state) => Array(Math.min(MOST_SQUARES, hosts.counts[state] ?? 0)).fill({ label: "", state, title: state });
  const listed = (state) => hosts[state].map((host) => ({ label: host, state, title: `${nameOf("host", host)}: ${state}` }));
  const all = ["gone", "slow", "up"].flatMap((state) => (hosts[state]?.length ? listed(state) : unnamed(state)));
  return all.slice(0, MOST_SQUARES).sort((a, b) => a.label - b.label);
}

function byRelease({ hosts }) {
  return Object.entries(hosts).map(([release, count]) => `${number(count)} on ${release}`).join(", ");
}

function eachCell(cells) {
  return cells.map(({ cell, concentrator, pair, up, slow, gone, releases }) => {
    const missing = (slow + gone) / (up + slow + gone);
    const state = missing >= 0.5 ? "gone" : missing > MANY_MISSING ? "slow" : "up";
    const runner = concentrator === null ? "no concentrator" : nameOf("concentrator", concentrator);
    const running = releases ? `; ${byRelease(releases)}` : "";
    return { label: cell, state, title: `${nameOf("cell", cell)}: ${up} up, ${slow} slow, ${gone} gone; ${runner}, pair ${pair}${running}` };
  });
}

function named(state, numbers, count) {
  const some = numbers.slice(0, MOST_NAMED).map((host) => givenName(`host-${host}`) ?? host);
  const more = some.length && count > some.length ? ` and ${number(count - some.length)} more` : "";
  return element("p", "", element("b", state, `${number(count)} ${state}${some.length ? ": " : ""}`), some.join(", ") + more);
}

function notes(hosts, releases) {
  const troubles = ["gone", "slow"].filter((state) => hosts.counts[state]);
  const lines = troubles.map((state) => named(state, hosts[state], hosts.counts[state]));
  if (hosts.agents_missing) lines.push(element("p", "quiet", `Agents affected: ${number(hosts.agents_missing)}`));
  if (releases) lines.push(element("p", "quiet", `Releases: ${byRelease(releases)}`));
  if (!hosts.slow) lines.push(element("p", "quiet", "Only the leader's console knows which hosts are slow, and of any beyond cell 0."));
  return lines;
}

export function showHosts(hosts, everyCell = [], releases = null) {
  const key = JSON.stringify([hosts, everyCell, releases]);
  if (key === shown) return;
  shown = key;
  byId("chosen").textContent = "";
  const cells = everyCell.filter(({ up, slow, gone }) => up + slow + gone);
  byId("hosts").replaceChildren(...(hosts ? squares(cells.length ? eachCell(cells) : eachHost(hosts)) : []));
  byId("hosts-in-trouble").replaceChildren(...(hosts ? notes(hosts, releases) : []));
  const total = hosts && Object.values(hosts.counts).reduce((sum, count) => sum + count);
  const inCells = cells.length ? `, in ${number(cells.length)} cells` : "";
  byId("hosts-note").textContent = hosts
    ? `${number(hosts.counts.up)} of ${number(total)} ${hosts.slow ? "up" : "connected"}${inCells}`
    : "unknown while the coordinator is silent";
}
