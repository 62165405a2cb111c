#!/usr/bin/env python3
"""Plots JSON reports of `livejoin bench` as SVG on standard output.

`series REPORT` plots one run per second. `scale-out REPORT...` plots one run per engine count.
"""

import argparse
import json
import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PANEL_WIDTH, PANEL_HEIGHT = 320, 250
PLOT_LEFT, PLOT_RIGHT, PLOT_TOP, PLOT_BOTTOM = 50, 295, 55, 205
TICK_COUNT_MAX = 5
MARKER_COUNT_MAX = 30
COLORS = ["#0072b2", "#d55e00", "#009e73"]

Record = dict[str, Any]


@dataclass
class Axis:
    label: str
    values: list[float]
    ticks: list[float]
    transform: Callable[[float], float] = float

    def compute_position(self, value: float) -> float:
        first, last = self.transform(self.ticks[0]), self.transform(self.ticks[-1])
        return PLOT_LEFT + (PLOT_RIGHT - PLOT_LEFT) * (self.transform(value) - first) / ((last - first) or 1)


@dataclass
class Panel:
    title: str
    # One value per x value. None marks a period without samples, and interrupts the line.
    lines: dict[str, list[float | None]]


def compute_ticks(maximum: float) -> list[float]:
    """Returns multiples of 1, 2 or 5 times a power of ten, from 0 to at least `maximum`."""
    maximum = maximum or 1
    magnitude = 10.0 ** math.floor(math.log10(maximum / TICK_COUNT_MAX))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude * TICK_COUNT_MAX >= maximum)
    return [index * step for index in range(math.ceil(maximum / step) + 1)]


def render_text(x: float, y: float, text: str, anchor: str = "start", color: str = "#222") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def render_line(points: list[tuple[float, float] | None], color: str) -> list[str]:
    elements, commands, command = [], [], "M"
    for point in points:
        if point:
            commands.append(f"{command}{point[0]:.1f},{point[1]:.1f}")
            if len(points) <= MARKER_COUNT_MAX:
                elements.append(f'<circle cx="{point[0]:.1f}" cy="{point[1]:.1f}" r="2.5" fill="{color}"/>')
        command = "L" if point else "M"
    return [*elements, f'<path d="{" ".join(commands)}" fill="none" stroke="{color}" stroke-width="1.5"/>']


def render_panel(axis: Axis, panel: Panel) -> list[str]:
    ticks = compute_ticks(max((value or 0 for line in panel.lines.values() for value in line), default=0))

    def compute_y(value: float) -> float:
        return PLOT_BOTTOM - (PLOT_BOTTOM - PLOT_TOP) * value / ticks[-1]

    elements = [render_text(PLOT_LEFT, 20, panel.title)]
    elements.append(render_text((PLOT_LEFT + PLOT_RIGHT) / 2, PLOT_BOTTOM + 36, axis.label, "middle"))
    for tick in ticks:
        elements.append(f'<path d="M{PLOT_LEFT},{compute_y(tick):.1f} H{PLOT_RIGHT}" stroke="#ddd"/>')
        elements.append(render_text(PLOT_LEFT - 6, compute_y(tick) + 4, f"{tick:g}", "end"))
    elements += [render_text(axis.compute_position(x), PLOT_BOTTOM + 18, f"{x:g}", "middle") for x in axis.ticks]
    for index, (name, line) in enumerate(panel.lines.items()):
        points = [None if y is None else (axis.compute_position(x), compute_y(y)) for x, y in zip(axis.values, line)]
        elements += render_line(points, COLORS[index])
        elements.append(render_text(PLOT_LEFT + 85 * index, 40, name, color=COLORS[index]))
    return elements


def render_figure(axis: Axis, panels: list[Panel]) -> str:
    size = f'width="{PANEL_WIDTH * len(panels)}" height="{PANEL_HEIGHT}"'
    elements = [f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">']
    elements.append(f'<rect {size} fill="white"/>')
    for index, panel in enumerate(panels):
        elements += [f'<g transform="translate({PANEL_WIDTH * index})">', *render_panel(axis, panel), "</g>"]
    return "\n".join([*elements, "</svg>"])


def create_latency_panel(records: list[Record]) -> Panel:
    fields = {
        "delivery p50": ("latency_ms", "p50"),
        "delivery p99": ("latency_ms", "p99"),
        "ack p99": ("ack_latency_ms", "p99"),
    }
    lines = {name: [record[field][key] for record in records] for name, (field, key) in fields.items()}
    return Panel("Latency (ms)", lines)


def plot_series(report: Record) -> str:
    seconds = report["series"]
    axis = Axis("time (s)", [second["time_s"] for second in seconds], compute_ticks(len(seconds)))
    cores = Panel("Service CPU (cores)", {"mean": [second["service_cores"] for second in seconds]})
    fields = {"service": "service_memory_bytes", "primaries": "primary_memory_bytes", "log files": "disk_bytes"}
    lines = {name: [second[field] / 2**30 for second in seconds] for name, field in fields.items()}
    return render_figure(axis, [create_latency_panel(seconds), cores, Panel("Memory and disk (GiB)", lines)])


def plot_scale_out(reports: list[Record]) -> str:
    reports = sorted(reports, key=lambda report: report["roles"]["engine"]["process_count"])
    engines = [report["roles"]["engine"] for report in reports]
    counts = [role["process_count"] for role in engines]

    def create_engine_panel(title: str, field: str, factor: float) -> Panel:
        return Panel(title, {"mean": [factor * role[field] / role["process_count"] for role in engines]})

    panels = [
        create_engine_panel("Progress messages/s per engine", "progress_messages_per_s", 1),
        create_engine_panel("CPU per engine (% of a core)", "cores", 100),
        create_latency_panel(reports),
    ]
    return render_figure(Axis("engine processes", counts, counts, math.log), panels)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["series", "scale-out"])
    parser.add_argument("report_paths", type=Path, nargs="+", metavar="REPORT")
    arguments = parser.parse_args()
    if arguments.kind == "series" and len(arguments.report_paths) > 1:
        parser.error(f"series takes one REPORT, got {len(arguments.report_paths)}")
    reports = [json.loads(path.read_text()) for path in arguments.report_paths]
    print(plot_series(reports[0]) if arguments.kind == "series" else plot_scale_out(reports))


if __name__ == "__main__":
    main()
