// Draws the time series and the heat map on canvases.

import { formatCompact } from "./format.js";

/** The period that a chart shows. */
export const HISTORY_MS = 60_000;

const HEAT_STOPS = [[24, 36, 56], [30, 64, 140], [14, 140, 200], [70, 215, 225], [235, 255, 250]];

const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** The CSS gradient of every color of `getHeatColor`. */
export const HEAT_GRADIENT = `linear-gradient(to right, ${HEAT_STOPS.map((stop) => `rgb(${stop})`)})`;

/** Returns the color of a `heat` from 0 to 1. */
export function getHeatColor(heat) {
  const position = Math.min(Math.max(heat, 0), 1) * (HEAT_STOPS.length - 1);
  const [low, high] = [HEAT_STOPS[Math.floor(position)], HEAT_STOPS[Math.ceil(position)]];
  return `rgb(${low.map((channel, index) => channel + (high[index] - channel) * (position % 1))})`;
}

/** Clears `canvas` and returns a context whose unit is the CSS pixel. */
function resetCanvas(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((step) => step * magnitude >= value) * magnitude;
}

/** Splits `samples` into the runs that have a value at `index`. */
export function splitSeries(samples, index) {
  const runs = [[]];
  for (const sample of samples) {
    if (Number.isFinite(sample.values[index])) runs.at(-1).push(sample);
    else runs.push([]);
  }
  return runs.filter((run) => run.length > 0);
}

/** Draws one line per index of `values`, for `samples` of `{time, values}` in time order. */
export function drawChart(canvas, samples) {
  const context = resetCanvas(canvas);
  const [left, top, right, bottom] = [44, 8, canvas.clientWidth - 2, canvas.clientHeight - 20];
  const limit = roundUpAxisLimit(Math.max(1, ...samples.flatMap((sample) => sample.values).filter(Number.isFinite)));
  const endTime = Date.now();
  const toX = (time) => right - ((endTime - time) / HISTORY_MS) * (right - left);
  const toY = (value) => bottom - (value / limit) * (bottom - top);

  context.font = `11px ${getComputedStyle(document.body).fontFamily}`;
  context.textAlign = "right";
  for (const value of [0, limit / 2, limit]) {
    context.fillStyle = getColor("border");
    context.fillRect(left, Math.round(toY(value)), right - left, 1);
    context.fillStyle = getColor("muted");
    context.fillText(formatCompact(value), left - 8, toY(value) + 4);
  }
  for (const age of [0, HISTORY_MS / 4, HISTORY_MS / 2, (3 * HISTORY_MS) / 4]) {
    context.fillText(age ? `${age / 1000} s ago` : "now", toX(endTime - age), bottom + 16);
  }
  for (const [index, color] of ["series-0", "series-1", "series-2"].map(getColor).entries()) {
    Object.assign(context, { strokeStyle: color, fillStyle: `${color}1c`, lineWidth: 1.75, lineJoin: "round" });
    for (const run of splitSeries(samples, index)) {
      context.beginPath();
      run.forEach((sample) => context.lineTo(toX(sample.time), toY(sample.values[index])));
      context.stroke();
      context.lineTo(toX(run.at(-1).time), bottom);
      context.lineTo(toX(run[0].time), bottom);
      context.fill();
    }
  }
}

function computeGrid(canvas, cellCount) {
  const idealCount = Math.sqrt((cellCount * canvas.clientWidth) / canvas.clientHeight);
  const columnCount = Math.min(cellCount, 2 ** Math.round(Math.log2(idealCount)));
  const height = canvas.clientHeight / Math.ceil(cellCount / columnCount);
  return { columnCount, width: canvas.clientWidth / columnCount, height };
}

/** Draws `cells` of `{heat, marker}` in rows. A `marker` names a color of the style sheet. */
export function drawHeatMap(canvas, cells) {
  const context = resetCanvas(canvas);
  const { columnCount, width, height } = computeGrid(canvas, cells.length);
  const gap = Math.min(width, height) > 4 ? 1 : 0;
  const colors = Object.fromEntries(["degraded", "unavailable", "moving"].map((name) => [name, getColor(name)]));
  cells.forEach(({ heat, marker }, index) => {
    const [x, y] = [(index % columnCount) * width, Math.floor(index / columnCount) * height];
    context.fillStyle = getHeatColor(heat);
    context.fillRect(x, y, width - gap, height - gap);
    if (marker) {
      // A degraded partition still serves, so its load stays visible.
      const markerHeight = marker === "degraded" ? Math.max(1, height / 6) : height - gap;
      context.fillStyle = colors[marker];
      context.fillRect(x, y + height - gap - markerHeight, width - gap, markerHeight);
    }
  });
}

/** Returns the index of the heat map's cell under the pointer. */
export function findCellIndex(canvas, cellCount, { offsetX, offsetY }) {
  const { columnCount, width, height } = computeGrid(canvas, cellCount);
  return Math.floor(offsetY / height) * columnCount + Math.floor(offsetX / width);
}
