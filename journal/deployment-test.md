# Testing the deployment page

## Problem

A deployment page goes stale unless something runs it. `scripts/test-deployment` extracts the page's
`sh` blocks and its zone records, and runs them unchanged. The page uses ssh, rsync, apt and systemctl on
nine machines, so the test has to provide those machines.

## Options

| Option | Verdict |
|---|---|
| Network namespaces alone | All hosts would share `/etc/splitkey`, so the page would need paths that no operator uses |
| Containers that boot systemd | Closest to reality, but they need a container engine or a delegated cgroup tree, which a CI machine may lack. Not tried |
| A network and a mount namespace per host, with overlays on `/etc`, `/usr` and `/var` | Chosen. The real package installs with apt on each host and creates its users. One PID namespace around everything ends all processes and mounts, whatever fails |

Two programs are substitutes. `ssh` enters the host's namespaces. `systemctl` reads the installed unit
and applies its commands, user, capability, directories and readiness notification. The unit's
sandboxing, restart and stop settings are checked only by `systemd-analyze verify`, and certbot's two
commands are replaced by files in its layout. The run takes 61 s on a busy machine, plus the release
build by `cargo install --git`.

## What writing the page changed

The first layout had one `splitkey` user and one `/etc/splitkey`. An edge on an origin's machine could
then have read the site's keys. Each role now has its own user and directory, from one template unit.

## `splitkey dev` with many edges

An idle edge took 19.0 MB of anonymous memory, 16.4 MB of it in transparent huge pages that the
allocator requests, so 1,000 edges would not have left room on a 24 GiB machine. With
`MIMALLOC_ALLOW_THP=0` it takes 4.4 MB. `dev` sets that above 64 edges, and leaves smaller clusters,
which benchmarks use, as in production.

| Edges | Until `cluster.json` | `status` |
|---|---|---|
| 4 | 1.2 s | |
| 40 | 1.1 to 2.2 s | 0.1 s |
| 300, with huge pages | 8.3 s | 0.2 s |
| 1,000 | 11.0 s | 0.1 s |

These are single runs (three for 40 edges) of a development build, at a load average of 75 to 105 on 32 cores.

`dev . --state-dir state` would have published the state directory, and with it the site's private keys,
to every edge. `dev` now refuses a state directory inside the tree.
