# Processes and addresses of a local cluster

## Problem

`local start` and `local stop` run as separate commands, often several at once, while tests kill and pause nodes. They must
never signal an unrelated process, start a node twice, or lose a node's address to another cluster.

## Is a node running?

A process ID can be reused, and comparing start times or command lines needs `/proc` and still races with a second start.
The launcher instead locks the `pid` file and passes it to the node as standard input. The kernel releases the lock when
the node exits, however it exits, so the lock is the answer and the file's content is trusted only while it is held.

## Addresses

| Option | Result |
|---|---|
| Port 0 | Not used: profiles hold the addresses, and an outgoing connection can take an ephemeral port while its node is stopped |
| Random free ports below 32768 on 127.0.0.1 | About 1 creation in 40 failed when 14 ran at once, because a port is probed before its node binds it |
| The same, on a random address of 127.0.0.0/8 for each cluster | Chosen. Two clusters share an address once in 65,000 pairs. Other systems than Linux keep 127.0.0.1 |

The first readiness check was a TCP connection, which another program on the node's port passed. It is now a TLS handshake
that verifies the node's name.
