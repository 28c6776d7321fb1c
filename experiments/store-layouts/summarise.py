#!/usr/bin/env python3
"""Turns the output of run.sh into a Markdown table of median (worst)."""
import collections
import fileinput
import statistics

HIGHER_IS_BETTER = {"writes_s", "read_mib_s"}

cases = collections.defaultdict(lambda: collections.defaultdict(list))
columns = {}
for line in fileinput.input():
    words = line.split()
    for name, value in (word.split("=") for word in words[3:]):
        cases[" ".join(words[:3])][name].append(float(value))
        columns[name] = None

print("| case |", " | ".join(columns), "|")
print("|---" * (len(columns) + 1) + "|")
for case, figures in cases.items():
    cells = []
    for name in columns:
        runs, worst = figures[name], min if name in HIGHER_IS_BETTER else max
        cells.append(f"{statistics.median(runs):,.0f} ({worst(runs):,.0f})" if runs else "")
    print(f"| {case} |", " | ".join(cells), "|")
