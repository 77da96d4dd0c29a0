// The hosts: a square for each, and the numbers of those in trouble.

import { byId, element, number } from "./text.js";

const MOST_SQUARES = 2500;
const MOST_NAMED = 20;
let shown;

function squares(hosts) {
  const all = ["gone", "slow", "up"].flatMap((state) => (hosts[state] ?? []).map((host) => ({ host, state })));
  const some = all.slice(0, MOST_SQUARES).sort((a, b) => a.host - b.host);
  const columns = Math.max(10, Math.ceil(Math.sqrt(some.length * 2.4)));
  byId("hosts").style.cssText = `--columns: ${columns}; --gap: ${columns > 30 ? 1 : 4}px`;
  return some.map(({ host, state }) => {
    const square = element("i", state, columns <= 16 ? host : "");
    square.title = `host ${host}: ${state}`;
    return square;
  });
}

function named(state, numbers) {
  const more = numbers.length > MOST_NAMED ? ` and ${number(numbers.length - MOST_NAMED)} more` : "";
  const list = numbers.slice(0, MOST_NAMED).join(", ") + more;
  return element("p", "", element("b", state, `${number(numbers.length)} ${state}: `), list);
}

function notes(hosts) {
  const lines = ["gone", "slow"].filter((state) => hosts[state]?.length).map((state) => named(state, hosts[state]));
  if (lines.length) lines.push(element("p", "quiet", `Agents affected: ${number(hosts.agents_missing)}`));
  if (!hosts.slow) lines.push(element("p", "quiet", "Only the leader's console knows which hosts are slow."));
  return lines;
}

export function showHosts(hosts) {
  const key = JSON.stringify(hosts ?? null);
  if (key === shown) return;
  shown = key;
  byId("hosts").replaceChildren(...(hosts ? squares(hosts) : []));
  byId("hosts-in-trouble").replaceChildren(...(hosts ? notes(hosts) : []));
  const total = hosts && hosts.up.length + hosts.gone.length + (hosts.slow?.length ?? 0);
  byId("hosts-note").textContent = hosts
    ? `${number(hosts.up.length)} of ${number(total)} ${hosts.slow ? "up" : "connected"}`
    : "unknown while the coordinator is silent";
}
