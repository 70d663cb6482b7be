"use strict";
// Draws the page from its data. Text from a run only ever goes into text nodes.
const data = JSON.parse(document.getElementById("data").textContent);
const summary = data.summary;
const runs = data.runs ?? [data];
const [BLUE, ORANGE, RED, GREEN, GREY] = ["#1f66b3", "#d9822b", "#c0392b", "#2b8a57", "#9aa7b4"];

// Elements and numbers

function add(parent, tag, text = "") {
  const child = parent.appendChild(document.createElement(tag));
  child.textContent = text;
  return child;
}

function shape(parent, tag, attributes, text = "") {
  const child = parent.appendChild(document.createElementNS("http://www.w3.org/2000/svg", tag));
  for (const [name, value] of Object.entries(attributes)) child.setAttribute(name, value);
  child.textContent = text;
  return child;
}

function table(parent, head, rows) {
  const element = add(parent, "table");
  for (const [tag, cells] of [["th", head], ...rows.map((row) => ["td", row])]) {
    const line = add(element, "tr");
    for (const cell of cells) add(line, tag, cell);
  }
}

// A row is [label, seconds, colour, note].
function bars(parent, rows) {
  const element = Object.assign(add(parent, "table"), { className: "bars" });
  const longest = highest(rows.map(([, seconds]) => seconds)) || 1;
  for (const [label, seconds, colour, note = ""] of rows) {
    const line = add(element, "tr");
    for (const cell of [label, duration(seconds), note]) add(line, "td", cell);
    Object.assign(add(add(line, "td"), "div").style, { width: `${100 * seconds / longest}%`, background: colour });
  }
}

function number(value, digits = 3) {
  const size = Math.abs(value);
  if (size !== 0 && (size < 1e-2 || size >= 1e7)) {
    return value.toExponential(digits - 1).replace(/\.?0*e\+?/, "e");
  }
  return Number(value.toPrecision(digits)).toLocaleString("en", { maximumFractionDigits: 8 });
}

function duration(seconds) {
  const units = [[7200, 3600, "h"], [120, 60, "min"], [1, 1, "s"], [0, 1e-3, "ms"]];
  const [, size, name] = units.find(([least]) => seconds >= least);
  return `${number(seconds / size)} ${name}`;
}

const utc = (seconds) => new Date(1e3 * seconds).toISOString().slice(0, 19).replace("T", " ");
const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
const highest = (values) => values.reduce((a, b) => Math.max(a, b), 0);
const total = (items, valueOf) => items.reduce((sum, item) => sum + (valueOf(item) ?? 0), 0);

// Figures of one run, or of several together

const PHASES = [
  ["start", "start and restore", GREY], ["checks", "checks", ORANGE], ["steps", "steps", BLUE],
  ["looks", "looks", ORANGE], ["saves", "checkpoints", GREEN], ["audit", "audit of the traces", ORANGE],
  ["verdict", "verdict", ORANGE], ["finish", "last save", GREEN], ["restarts", "stops and restarts", RED],
];
const NO_BOUND = "has no bound on its error, since it has taken steps with a block_tolerance, or with compress = round_off.";

const secondsIn = (some, phase) => total(some, (run) => run.timing?.phases[phase]);
const isUnbounded = (run = data) => run.summary?.unbounded || run.summary?.verdict === "unbounded";
const timeLeft = ({ timing }) => (timing?.left_s == null ? "" : duration(timing.left_s));

function ratioOf(some) {
  const sent = total(some, (run) => run.summary?.bytes_sent);
  return sent ? `${number(total(some, (run) => run.summary?.bytes_raw) / sent)}×` : "none sent";
}

// Raw's time is only the link's, and every test step counts against sbx.
function gainOf(some) {
  const known = some.filter((run) => run.timing?.raw_s && run.summary.bytes_sent < run.summary.bytes_raw);
  const raw = total(known, (run) => run.timing.raw_s);
  const taken = total(["checks", "steps", "looks", "audit", "verdict"], (phase) => secondsIn(known, phase));
  return { known, raw, taken, saved: raw > taken ? duration(raw - taken) : "none shown" };
}

// Charts

function ticksOf({ from, to, log, whole }) {
  const [low, high] = [Math.min(from, to), Math.max(from, to)];
  if (log) {
    const [first, last] = [Math.floor(Math.log10(low)), Math.floor(Math.log10(high))];
    const skip = Math.ceil((last - first + 1) / 7);
    return Array.from({ length: last - first + 1 }, (_, i) => last - i)
      .filter((power) => (last - power) % skip === 0)
      .flatMap((power) => (high < 300 * low ? [1, 2, 5] : [1]).map((digit) => digit * 10 ** power))
      .filter((tick) => tick >= low && tick <= high);
  }
  const rough = Math.max((high - low) / 6, whole ? 1 : 0);
  const decade = 10 ** Math.floor(Math.log10(rough));
  const step = decade * [1, 2, 5, 10].find((multiple) => multiple * decade >= rough);
  const first = Math.ceil(low / step);
  const length = Math.floor(high / step + 1e-9) - first + 1;
  return Array.from({ length }, (_, i) => (first + i) * step + 0);
}

function scaleOf({ from, to, log }, start, end) {
  const warp = log ? (value) => Math.log(Math.max(value, from)) : (value) => value;
  return (value) => start + (end - start) * (warp(value) - warp(from)) / (warp(to) - warp(from));
}

// An axis is { from, to, title, log, whole }. `from` lies at the left or at the bottom.
function chart(section, caption, height, xAxis, yAxis) {
  add(section, "p", caption);
  const width = section.clientWidth - 28;
  const [left, right, top, bottom] = [62, width - 18, 8, height - 36];
  const svg = shape(section, "svg", { viewBox: `0 0 ${width} ${height}`, role: "img" });
  svg.setAttribute("aria-label", caption);
  for (const axis of [xAxis, yAxis]) if (axis.to === axis.from) axis.to += 1;
  const [x, y] = [scaleOf(xAxis, left, right), scaleOf(yAxis, bottom, top)];
  const label = (text, anchor, place) => shape(svg, "text", { "text-anchor": anchor, ...place }, text);
  for (const tick of ticksOf(xAxis)) label(number(tick, 6), "middle", { x: x(tick), y: bottom + 15 });
  for (const tick of ticksOf(yAxis)) {
    shape(svg, "line", { class: "grid", x1: left, x2: right, y1: y(tick), y2: y(tick) });
    label(number(tick, 6), "end", { x: left - 6, y: y(tick) + 4 });
  }
  label(xAxis.title, "middle", { x: (left + right) / 2, y: height - 4 });
  label(yAxis.title, "middle", { transform: `translate(10 ${(top + bottom) / 2}) rotate(-90)` });
  return {
    line(points, stroke, strokeWidth = 1.8) {
      const path = points.map(([a, b]) => `${x(a).toFixed(1)},${y(b).toFixed(1)}`);
      shape(svg, "polyline", { points: [path[0], ...path].join(" "), fill: "none", stroke,
                               "stroke-width": strokeWidth, "stroke-linecap": "round",
                               "stroke-linejoin": "round" });
    },
    dot(a, b, fill, r, title) {
      shape(shape(svg, "circle", { cx: x(a), cy: y(b), r, fill }), "title", {}, title);
    },
    picture(columns, rows, colourAt) {
      const canvas = Object.assign(document.createElement("canvas"), { width: columns, height: rows });
      const pixels = new ImageData(columns, rows);
      for (let at = 0; at < columns * rows; ++at) {
        pixels.data.set([...colourAt(at % columns, Math.floor(at / columns)), 255], 4 * at);
      }
      canvas.getContext("2d").putImageData(pixels, 0, 0);
      shape(svg, "image", { href: canvas.toDataURL(), x: left, y: top, width: right - left,
                            height: bottom - top, preserveAspectRatio: "none" });
    },
  };
}

const stepAxis = () => ({ from: 0, to: summary.steps, title: "step", whole: true });

// Red for positive and blue for negative, over a grey. `level` is from -1 to 1.
function tint(level, grey = 255) {
  const share = Math.min(Math.abs(level), 1);
  return (level > 0 ? [190, 30, 30] : [20, 80, 180]).map((full) => grey + share * (full - grey));
}

// Sections. Each returns false if the run has nothing for it.

function drawTime(section) {
  const all = total(PHASES, ([phase]) => secondsIn(runs, phase));
  if (all === 0) return false;
  add(section, "p", "On rank 0, over all starts. Orange is test steps. Steps include the program's work between them.");
  bars(section, PHASES.map(([phase, label, colour]) => [label, secondsIn(runs, phase), colour])
    .filter(([, seconds]) => seconds > 0)
    .map((row) => [...row, `${Math.round(100 * row[1] / all)}%`]));
}

function drawGain(section) {
  if (!runs.some((run) => run.timing)) return false;
  const { known, raw, taken } = gainOf(runs);
  if (known.length === 0) return add(section, "p", "No exchange between machines has been compressed.");
  const link = highest(known.map((run) => run.timing.link_bytes_per_s));
  add(section, "p", "Raw's time is an estimate, and no raw run was made. It is the raw bytes on this layout over the " +
    `link's speed, which sbx timed at up to ${number(link / 1e6)} MB/s for all ranks together. ` +
    "It leaves out the solver's own work." + (known.length < runs.length ? ` It covers ${count(known.length, "shot")}.` : ""));
  bars(section, [["raw, on the link alone", raw, GREY], ["steps and all tests, as taken", taken, BLUE]]);
  add(section, "p", raw > taken ? `That saves about ${duration(raw - taken)}, and is ${number(raw / taken, 2)} times as fast.` :
    "The link would have carried the raw data in less time, so this shows no gain. To know, time a run with compress = off.");
}

function drawMachines(section) {
  add(section, "p", "By a machine's own work and transport in a step. All wait for the slowest.");
  table(section, ["machine", "time in a step", "of the median", "among the slowest in"], data.machines.map((machine) => [
    machine.name, duration(machine.own_s), `${(machine.own_s / machine.median_s).toFixed(2)}×`,
    `${machine.readings} of ${count(machine.of, "reading")}`]));
}

function stateOf(run) {
  if (run.summary && !run.summary.unfinished) return "finished";
  if (run.last_event?.event === "run_halted") return describe(run.last_event);
  return timeLeft(run) ? `${run.timing.phase}, ${timeLeft(run)} left` : "unfinished";
}

function drawShots(section) {
  const head = ["shot", "state", "steps", "wall time", "saved, estimated", "ratio", "error estimate", "verdict", "restarts"];
  const timed = runs.some((run) => run.machines.length > 0);
  table(section, timed ? [...head, "slowest machine"] : head, runs.map((run) => {
    const { steps, wall_s: wall, error_estimate: error, verdict, restarts } = run.summary ?? {};
    return [run.name, stateOf(run), ...(!run.summary ? [] : [
      steps.toLocaleString("en"), duration(wall), gainOf([run]).saved, ratioOf([run]),
      isUnbounded(run) ? "no bound" : number(error, 2), verdict ?? "", restarts,
      ...(timed ? [run.machines[0]?.name ?? ""] : [])])];
  }));
}

function drawGather(section) {
  if (!data.gather) return false;
  const { traces, step_stride: stepStride, receiver_stride: stride } = data.gather;
  const stepSize = summary.dt_s ?? 1;
  const plot = chart(section, "Each trace is scaled to its own peak.", 330,
    { from: -0.5 * stride, to: (traces.length - 0.5) * stride, title: "receiver", whole: true },
    { from: summary.steps * stepSize, to: 0, title: summary.dt_s ? "time (s)" : "step" });
  if (traces.length > 40) {
    return plot.picture(traces.length, traces[0].levels.length, (i, n) => tint(traces[i].levels[n] / 500));
  }
  const timeOf = (n) => Math.min((n + 1) * stepStride, summary.steps) * stepSize;
  traces.forEach(({ levels }, i) => plot.line(levels.map((level, n) => [(i + level / 2000) * stride, timeOf(n)]), BLUE, 1));
}

function drawSlice(section) {
  if (!data.slice) return false;
  const { nx, nz, field, speed } = data.slice;
  const [width, , depth] = summary.grid.map((n, axis) => n * summary.spacing_m[axis]);
  const clip = field.levels.map(Math.abs).sort((a, b) => a - b)[Math.floor(0.995 * nx * nz)] || 1;
  const caption = `u at the last step and y = ${number(summary.slice_y_m, 6)} m, within ` +
                  `±${number(field.peak, 2)}. Darker ground is faster. Dots are sources.`;
  const plot = chart(section, caption, 330, { from: 0, to: width, title: "x (m)" },
                     { from: depth, to: 0, title: "depth (m)" });
  plot.picture(nx, nz, (i, k) => tint(field.levels[i * nz + k] / clip, 285 - 0.13 * speed.levels[i * nz + k]));
  for (const [x, y, z] of summary.sources_m) plot.dot(x, z, "black", 3.5, `source at ${x}, ${y}, ${z} m`);
}

function drawEnergy(section) {
  const peak = highest((data.energy ?? []).map(([, energy]) => energy));
  if (peak === 0) return false;
  const floor = Math.max(Math.min(data.energy.at(-1)[1] / 2, peak / 100), peak * 1e-12);
  chart(section, `The peak is ${number(peak)}.`, 200, stepAxis(),
        { from: floor, to: 1.5 * peak, log: true, title: "energy" }).line(data.energy, BLUE);
}

function drawBudget(section) {
  if (!summary || isUnbounded()) return false;
  const points = [{ step: 0, budget_used: 0 }, ...data.series, { ...summary, step: summary.steps }]
    .map((row) => [row.step, 100 * row.budget_used]);
  chart(section, `It is spread over ${count(summary.budget_steps, "step")}.`, 200, stepAxis(),
        { from: 0, to: 1.1 * highest(points.map(([, used]) => used)), title: "%" }).line(points, BLUE);
}

function drawRatio(section) {
  if (!summary?.bytes_sent) return false;
  const rows = [{ bytes_raw: 0, bytes_sent: 0 }, ...data.series, { ...summary, step: summary.steps }];
  const points = rows.slice(1).flatMap((row, i) => {
    const sent = row.bytes_sent - rows[i].bytes_sent;
    return sent > 0 ? [[row.step, (row.bytes_raw - rows[i].bytes_raw) / sent]] : [];
  });
  const to = Math.max(1.2 * highest(points.map(([, ratio]) => ratio)), 10);
  chart(section, "Raw over sent bytes, between machines.", 200, stepAxis(),
        { from: 0.9, to, log: true, title: "ratio" }).line(points, BLUE);
}

function drawSteps(section) {
  if (!summary) return false;
  const column = (index) => data.step_times.map((row) => [row[0], 1e3 * row[index]]);
  const from = Math.max(Math.min(...column(1).map(([, ms]) => ms)) / 2, 1e-3);
  const to = 2 * highest(column(2).map(([, ms]) => ms));
  const plot = chart(section, "Blue is the median of each stretch, and orange its longest step.",
                     230, stepAxis(), { from, to, log: true, title: "ms" });
  plot.line(column(2), ORANGE, 1);
  plot.line(column(1), BLUE);
}

function drawRanks(section) {
  if (!summary?.steps_s) return false;
  add(section, "p", "By time in the solver's own kernels, since the last start.");
  table(section, ["rank", "machine", "compute", "of the mean", "in sbx or waiting", "memory"],
    data.slowest_ranks.map((rank) => [
      rank.rank, rank.machine, duration(rank.compute_s), `${(rank.compute_s / summary.compute_s).toFixed(2)}×`,
      duration(rank.exchange_s), `${number(rank.peak_rss_bytes / 1e6)} MB`]));
}

function describe(event) {
  if (event.event === "run_started") return `started on ${count(event.ranks ?? 0, "rank")}`;
  return event.event.replace("run_", "").replace("_", " ") + (event.machine ? ` (${event.machine})` : "") +
         (event.reason ? `: ${event.reason}` : "");
}

function drawTimeline(section) {
  const { events } = data;
  if (events.length === 0) return false;
  const since = (event) => event.time - events[0].time;
  const plot = chart(section, "Blue dots are saved checkpoints, orange restarts, red failures and green the end.", 210,
    { from: 0, to: since(events.at(-1)), title: "seconds since the first start" },
    { from: 0, to: 1.05 * highest(events.map((event) => event.step)), title: "step", whole: true });
  for (const incarnation of new Set(events.map((event) => event.incarnation))) {
    plot.line(events.filter((event) => event.incarnation === incarnation).map((event) => [since(event), event.step]), GREY, 1.2);
  }
  const marks = { checkpoint_saved: [BLUE, 3], run_started: [GREY, 3], restored: [ORANGE, 5], run_finished: [GREEN, 5] };
  for (const event of events) {
    plot.dot(since(event), event.step, ...(marks[event.event] ?? [RED, 5]), `step ${event.step}: ${describe(event)}`);
  }
  const notable = events.filter(({ event }) => event !== "checkpoint_saved" && event !== "restored");
  table(section, ["time (UTC)", "incarnation", "step", "event"], notable.slice(-100).map((event) => [
    utc(event.time), event.incarnation, event.step, describe(event)]));
}

function warn(text) {
  Object.assign(document.getElementById("warning"), { hidden: !text, textContent: text || "" });
}

function drawFigures(figures) {
  for (const [name, value] of Object.entries(figures)) {
    const card = add(document.getElementById("figures"), "div");
    add(card, "dt", name);
    add(card, "dd", value);
  }
}

function drawSurveyHeader() {
  const finished = runs.filter((run) => stateOf(run) === "finished");
  document.getElementById("subtitle").textContent = `${count(runs.length, "shot")} begun, ${finished.length} finished`;
  const unbounded = runs.filter((run) => isUnbounded(run)).length;
  warn(unbounded && `In ${count(unbounded, "shot")}, the whole run ${NO_BOUND}`);
  drawFigures({
    "wall time of all shots": duration(total(runs, (run) => run.summary?.wall_s)),
    ...(finished.length && { "mean of a finished shot": duration(total(finished, (run) => run.summary.wall_s) / finished.length) }),
    "time saved, estimated": gainOf(runs).saved,
    "exchange ratio": ratioOf(runs),
    "restarts": total(runs, (run) => run.summary?.restarts),
  });
}

function drawHeader() {
  const subtitle = document.getElementById("subtitle");
  subtitle.textContent = !summary ? "No step has been reported, so only the stores' events are shown." : [
    summary.grid && `${summary.grid.join(" × ")} in ${summary.precision}`,
    count(summary.steps, "step") + (summary.unfinished ? " so far" : ""),
    summary.ranks && `${count(summary.ranks, "rank")} on ${count(summary.machines, "machine")}`,
    summary.layout && `${summary.layout}, compress = ${summary.compress}`,
  ].filter(Boolean).join(", ");
  if (!summary) return;
  const asked = ["off", "lossless"].includes(summary.compress);
  const unbounded = isUnbounded();
  const warning = unbounded ?
    `The whole run ${NO_BOUND}` :
    summary.guard_tripped ?
    "The verdict found that errors grow in this solver, so the steps were taken again exactly." :
    data.timing?.why_raw ? `auto left the exchanges raw in the latest steps, since ${data.timing.why_raw}.` :
    summary.why_exact && !asked ? `The run is exact: ${summary.why_exact}.` :
    summary.verdict_advice && `For a cheaper verdict: ${summary.verdict_advice}.`;
  warn(warning);
  drawFigures({
    "wall time": duration(summary.wall_s),
    ...(timeLeft(data) && { [`time left at ${utc(data.timing.time).slice(11)} UTC`]: timeLeft(data) }),
    ...(data.timing && { "time saved, estimated": gainOf(runs).saved }),
    "median step": duration(summary.step_s_p50),
    ...(summary.step_s_p99 && { "p99 step": duration(summary.step_s_p99) }),
    "exchange ratio": ratioOf(runs),
    ...(unbounded ? { "error of the whole run": "no bound" } :
      { [`error estimate, of ${number(summary.tolerance)}`]: number(summary.error_estimate, 2) }),
    ...(summary.verdict && !unbounded && {
      [`verdict, after ${count(summary.verdict_steps ?? 0, "extra step")}`]: summary.verdict }),
    "checkpoint ratio": summary.checkpoint_ratio ? `${number(summary.checkpoint_ratio)}×` : "none saved",
    "restarts": summary.restarts,
  });
}

function isShown(id) {
  if (data.runs) return ["time", "gain", "shots"].includes(id);
  if (id === "machines") return data.machines.length > 0;
  if (!summary) return id === "timeline" || (id === "time" && data.timing);
  return id === "slice" || id === "ranks" ? summary.grid : id !== "shots";
}

document.title = document.querySelector("h1").textContent = `sbx report: ${data.name}`;
(data.runs ? drawSurveyHeader : drawHeader)();
const NO_TIMES = "No times were found. They are in the run's stores, which --store names, from its first progress line on.";
for (const [id, draw, otherwise] of [
  ["time", drawTime, NO_TIMES],
  ["gain", drawGain, NO_TIMES],
  ["shots", drawShots],
  ["gather", drawGather, "No traces were recorded."],
  ["slice", drawSlice, "No slice was written."],
  ["energy", drawEnergy, "No energy was reported."],
  ["budget", drawBudget, "The run has no budget."],
  ["ratio", drawRatio, "Nothing was sent between machines."],
  ["steps", drawSteps],
  ["ranks", drawRanks, "The last start took no steps."],
  ["machines", drawMachines],
  ["timeline", drawTimeline, "No events were found. Name the run's stores with --store."],
]) {
  const section = document.getElementById(id);
  if (summary && !summary.grid) section.classList.add("half");
  if (!isShown(id)) section.remove();
  else if (draw(section) === false) add(section, "p", otherwise);
}
