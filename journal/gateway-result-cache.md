# Result rows in the gateway

## Problem

A new subscription costs a fetch from an engine even when its view is already open on the same gateway. A cache of
results would save that fetch, and cost memory in every gateway.

## What was built

`livejoin gateway --cache-results` keeps a view's last whole result, as encoded JSON, until the view changes. A new
subscription attaches to it at the view's frontier. Applying deltas to the cached result was not built: it would add a parse
to every delivery, which is the gateway's hot path.

## Measurements

`livejoin bench --scale 0.1 --history-scale 0 --duration 12` (4 gateways, 200,000 subscriptions), seeds 1 to 3, on a
32-vCPU EPYC machine. The default shared it with two other such runs, and the cache with one, which favors the cache.

| | Gateway memory (MiB) | First result p50 (ms) | First result p99 (ms) | Engine cores | Log cores |
| --- | --- | --- | --- | --- | --- |
| No cache | 365, 373, 361 | 1.7, 1.8, 1.7 | 9.2, 6.2, 10.0 | 0.49, 0.48, 0.50 | 0.77, 0.75, 0.77 |
| Cache | 1,272, 1,251, 1,263 | 1.5, 1.6, 1.6 | 4.0, 5.8, 5.3 | 0.42, 0.46, 0.45 | 0.62, 0.70, 0.67 |

The log, which the cache does not affect, got cheaper by as much as the engines. So the gains are within the effect of the
quieter machine, and the memory is 3.4 times as large. With 26 gateways a view is even less likely to be open already.

## Decision

Off by default. It can pay where many tabs open one large result that rarely changes.
