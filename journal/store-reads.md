# What a read of stored rows costs

## Problem

At full size, engines read 106 GB from their stores to send 2.7 GB of first results. On one machine, the threads that read took a third of the
engines' CPU time while tabs opened: each small key decompressed a block of 16 KiB, from a file that was opened for it.

## Decision

Leaves are small, uncompressed and aligned with keys, and the engine's thread reads them from the kernel's page cache through open descriptors.
