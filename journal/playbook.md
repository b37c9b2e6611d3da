# The playbook

## Problem

A rollout was four commands for each of 131 nodes, and an upgrade needed someone to watch `status` between restarts.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the playbook lives | In the binary. `init` and `node add` write it beside the inventory, so it matches the release | A directory of the repository, which a user of the wheel lacks |
| A host of Ansible | One node | One machine: a coordinator and an aggregator on it restart at different times |
| One failure domain at a time | A loop over restart groups, which every host includes | `serial` with a list of sizes, which `--limit` or a removed node shifts across domains |
| Which nodes restart | Those whose `/proc/PID/exe` differs from the binary | A handler, which is lost if the run fails after the copy. The version, which two builds can share |
| When a restart has ended | The node's `/healthz`, and then `status --wait healthy` | `status` alone, which describes the previous process for up to 2 s |
| Names of failure domains | The inventory has numbers | The names, in which Ansible would evaluate `{{ }}` |

`ansible.builtin.stat` with `follow` failed on a process whose binary was replaced, because it resolves the link to "... (deleted)". `sha1sum` opens the link itself.

## The test

The tests boot systemd with `systemd-nspawn` in a private network, so the generated units run with their restrictions. The machines are loopback addresses, and Ansible's connection is local.
SSH, sudo as another user and separate file systems are therefore untested. An upgrade from the 0.6.0 binary during rounds passed, with every site accepted in every round.
