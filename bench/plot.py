"""Draws the results of bench.compare: `python -m bench.plot RESULTS.json OUTPUT.png`."""

import json
import statistics
import sys
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

Cases = dict[str, dict[str, list[float]]]

OWN_COLOR, OTHER_COLOR = "#1f6fb2", "#a7afb8"
PANELS = {
    "peers": ("GB/s", "Round throughput, 32 sites on 14 cores", "GB/s"),
    "cpu": ("GB/CPU-s", "Receiver efficiency", "GB per CPU-second"),
    "scaling": ("GB/s", "One aggregator, by core count", "GB/s"),
}


def keep_best_settings(cases: Cases, metric: str) -> Cases:
    """A case is named `system, setting`."""
    ordered = sorted(cases.items(), key=lambda item: statistics.median(item[1][metric]))
    return {case.partition(",")[0]: samples for case, samples in ordered}


def draw_bars(axes: Any, cases: Cases, metric: str) -> None:
    """Draws each median as a bar and each range as a line."""
    rows = sorted(cases.items(), key=lambda item: statistics.median(item[1][metric]))
    for case, samples in rows:
        values = samples[metric]
        median = statistics.median(values)
        color = OWN_COLOR if case.startswith("shardfold") or case.isdigit() else OTHER_COLOR
        axes.barh(case, median, color=color, xerr=[[median - min(values)], [max(values) - median]])
        axes.annotate(f"{median:.3g}", (max(values), case), (4, 0), textcoords="offset points", va="center")
    axes.margins(x=0.15)
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    results_path, output_path = map(Path, sys.argv[1:])
    results: dict[str, Cases] = json.loads(results_path.read_text())
    suites = [suite for suite in PANELS if suite in results]
    figure = Figure(figsize=(4.4 * max(len(suites), 1), 3), layout="constrained")
    for index, suite in enumerate(suites):
        metric, title, unit = PANELS[suite]
        axes = figure.add_subplot(1, len(suites), index + 1, title=title, xlabel=unit)
        cases = results[suite]
        draw_bars(axes, keep_best_settings(cases, metric) if suite == "peers" else cases, metric)
    figure.savefig(output_path, dpi=110)


if __name__ == "__main__":
    main()
