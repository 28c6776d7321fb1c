#!/usr/bin/env python3
"""How many of a storm's split pairs would each rule have split? See journal/leaving.md.

Usage: replay-stalls.py journal/storm-runs/500-pairs

A write waits for longer than a probe does. So each pair's stalls are stretched until the old rule
splits it as early as it really did.
"""
import collections, csv, lzma, re, sys

stalls, first_split = collections.defaultdict(list), {}
for row in csv.DictReader(lzma.open(sys.argv[1] + "/stalls.csv.xz", "rt")):
    stalls[row["node"][:-1]].append((float(row["from_s"]), float(row["ms"]) / 1000))
for line in lzma.open(sys.argv[1] + "/problems.txt.xz", "rt"):
    if found := re.match(r"(\d+)[ab] at ([\d.]+) s", line):
        first_split.setdefault(found[1], float(found[2]))


def waits(pair, stretch, least):
    spans = []
    for start, length in sorted(stalls[pair]):
        if length * stretch < least:
            continue
        if spans and start <= spans[-1][1]:
            spans[-1][1] = max(spans[-1][1], start + length * stretch)
        else:
            spans.append([start, start + length * stretch])
    return [(start, end - start) for start, end in spans if 20 < start < 745]


def account(waits, seconds, part):
    spent = last = 0
    for start, length in waits:
        spent, last = max(0, spent - (start + length - last) / part) + length, start + length
        if spent > seconds:
            return start


def window(waits, seconds, within):
    return any(sum(it for at, it in waits if end - within < at <= end) > seconds for end, _ in waits)


RULES = {
    "1 s and 1/20": lambda it: account(it, 1, 20),
    "1.2 s and 1/13": lambda it: account(it, 1.2, 13),
    "1 s and 1/8, and 2.5 s and 1/20": lambda it: account(it, 1, 8) or account(it, 2.5, 20),
    "1 s and 1/8, and 1.4 s and 1/11": lambda it: account(it, 1, 8) or account(it, 1.4, 11),
    "1 s and 1/11": lambda it: account(it, 1, 11),
    "a tenth of any 20 s": lambda it: window(it, 2, 20),
    "a tenth of any minute": lambda it: window(it, 6, 60),
}
stretches = dict.fromkeys(first_split, 1.0)
for pair, at in first_split.items():
    while stretches[pair] < 3 and (account(waits(pair, stretches[pair], 0.08), 1, 20) or 999) > at + 1:
        stretches[pair] += 0.05
for name, splits in RULES.items():
    count = lambda least: sum(bool(splits(waits(*it, least))) for it in stretches.items())
    print(name, {least: count(least) for least in (0.08, 0.09, 0.1)})
