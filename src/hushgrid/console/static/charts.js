// The charts. Time runs by interval number, labelled with the clock. A stale interval is a red band, and
// nothing is drawn across it as though it had been cleared.

import { clock, number, powerUnit } from "./text.js";

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const isFresh = (row) => row.status === "fresh";
const largest = (values) => Math.max(0, ...values.map(Math.abs));
const TICKS = 5;

const axis = (extra) => ({
  gridcolor: colour("line"), zerolinecolor: colour("line"), fixedrange: true, automargin: true, ...extra,
});

function draw(id, traces, layout) {
  const common = {
    paper_bgcolor: "transparent",
    plot_bgcolor: "transparent",
    font: { color: colour("quiet"), family: "system-ui, sans-serif", size: 11 },
    margin: { l: 8, r: 8, t: 28, b: 8, pad: 5 },
    legend: { orientation: "h", x: 0, y: 1, yanchor: "bottom" },
    hovermode: "x unified",
    hoverlabel: { bgcolor: colour("page"), bordercolor: colour("line"), font: { color: colour("text") } },
    showlegend: true,
  };
  Plotly.react(id, traces, { ...common, ...layout }, { displayModeBar: false, responsive: true });
}

// Runs of neighbouring intervals that are stale for one reason.
function staleBands(rows) {
  const runs = [];
  for (const row of rows.filter((row) => !isFresh(row))) {
    const last = runs.at(-1);
    if (last?.x1 === row.interval - 0.5 && last.name === row.reason) last.x1 += 1;
    else runs.push({ x0: row.interval - 0.5, x1: row.interval + 0.5, name: row.reason });
  }
  const band = { type: "rect", yref: "paper", y0: 0, y1: 1, layer: "below", line: { color: colour("bad"), width: 1 } };
  return runs.map((run) => ({ ...band, ...run, fillcolor: colour("bad"), opacity: 0.45 }));
}

function overTime(id, rows, traces, layout) {
  const [first, last] = [rows[0], rows.at(-1)];
  const step = Math.ceil(rows.length / TICKS);
  const ticks = rows.filter((row) => row.interval % step === 0);
  const style = last.gate_closed_at - first.gate_closed_at > 1800 ? "short" : "medium";
  const xaxis = axis({
    showgrid: false,
    zeroline: false,
    range: [first.interval - 0.5, last.interval + 0.5],
    tickangle: 0,
    tickvals: ticks.map((row) => row.interval),
    ticktext: ticks.map((row) => `${row.interval}<br>${clock(row.gate_closed_at, style)}`),
  });
  const x = rows.map((row) => row.interval);
  draw(id, traces.map((trace) => ({ x, ...trace })), { xaxis, shapes: staleBands(rows), ...layout });
}

// Markers keep a fresh interval between two stale ones in sight.
const line = (name, y, tint, extra) => ({
  name, y, mode: "lines+markers", marker: { size: 3 }, line: { color: colour(tint), width: 2, shape: "hvh" }, ...extra,
});
// The outline closes the hairline gaps between bars, which shimmer when there are hundreds.
const solid = (tint) => ({ color: colour(tint), line: { color: colour(tint), width: 1 } });
const whenFresh = (rows, value) => rows.map((row) => (isFresh(row) ? value(row) : null));

function drawPrice(rows) {
  const held = {
    name: "held while stale",
    y: rows.map((row) => (isFresh(row) ? null : row.price)),
    text: rows.map((row) => row.reason),
    hovertemplate: "%{y:,.2f} (%{text})",
    mode: "markers",
    marker: { color: colour("bad"), symbol: "x", size: 7 },
  };
  const cleared = line("clearing price", whenFresh(rows, (row) => row.price), "good");
  overTime("price-chart", rows, [cleared, held], { yaxis: axis({ hoverformat: ",.2f" }) });
}

function drawTotals(rows) {
  const unit = powerUnit(largest(rows.map((row) => row.homes_kw)));
  const supply = { type: "bar", name: "generators' output", marker: solid("dusk") };
  const traces = [
    { ...supply, y: whenFresh(rows, (row) => -row.generators_kw / unit.kw) },
    line("homes' net load", whenFresh(rows, (row) => row.homes_kw / unit.kw), "blue"),
  ];
  const yaxis = axis({ ticksuffix: ` ${unit.name}`, hoverformat: ",.2f", rangemode: "tozero" });
  overTime("totals-chart", rows, traces, { yaxis, bargap: 0 });
}

function drawParticipation(rows) {
  const unit = powerUnit(largest(rows.map((row) => row.unscheduled_kw ?? 0)));
  const left = { type: "bar", name: "homes left out", marker: solid("navy") };
  const traces = [
    { ...left, y: rows.map((row) => row.homes_left_out) },
    line("unscheduled load", whenFresh(rows, (row) => row.unscheduled_kw / unit.kw), "warn", { yaxis: "y2" }),
  ];
  const second = { overlaying: "y", side: "right", showgrid: false, zeroline: false, tickmode: "auto" };
  overTime("participation-chart", rows, traces, {
    yaxis: axis({ rangemode: "nonnegative" }),
    yaxis2: axis({ ...second, rangemode: "tozero", ticksuffix: ` ${unit.name}`, hoverformat: ",.2f" }),
  });
}

function drawClearing(rows, deadlineS) {
  const dots = (name, y, tint, size) => ({
    name, y, mode: "markers", marker: { color: colour(tint), size }, hovertemplate: "%{y:.2f} s",
  });
  const deadline = {
    name: `deadline, ${number(deadlineS)} s`,
    x: [rows[0].interval - 0.5, rows.at(-1).interval + 0.5],
    y: [deadlineS, deadlineS],
    mode: "lines",
    hoverinfo: "skip",
    line: { color: colour("bad"), dash: "dash", width: 1.5 },
  };
  const traces = [dots("committed", rows.map((row) => row.commit_s), "violet", 7), deadline];
  if (rows.some((row) => row.clearing_s !== null)) {
    traces.splice(1, 0, dots("all acted", rows.map((row) => row.clearing_s), "good", 4));
  }
  const tickvals = [0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000];
  const yaxis = axis({ type: "log", tickvals, ticktext: tickvals.map((value) => `${value} s`) });
  overTime("clearing-chart", rows, traces, { yaxis });
}

export function drawHistory(rows, deadlineS) {
  drawPrice(rows);
  drawTotals(rows);
  drawParticipation(rows);
  drawClearing(rows, deadlineS);
}

export function drawGenerators(schedule) {
  const ranked = Object.entries(schedule.generators).sort((a, b) => a[1] - b[1]);
  const unit = powerUnit(largest(ranked.map(([, kw]) => kw)));
  const bars = {
    type: "bar",
    x: ranked.map(([agent]) => agent),
    y: ranked.map(([, kw]) => -kw / unit.kw),
    hovertemplate: `generator %{x}: %{y:,.2f} ${unit.name}<extra></extra>`,
    marker: { color: colour(isFresh(schedule) ? "violet" : "quiet") },
  };
  draw("generators-chart", [bars], {
    xaxis: axis({ type: "category", showgrid: false, nticks: 8, tickangle: 0, title: { text: "generators, by output" } }),
    yaxis: axis({ ticksuffix: ` ${unit.name}` }),
    hovermode: "closest",
    showlegend: false,
  });
}
