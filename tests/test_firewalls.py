"""Sites behind tinyproxy, and clusters behind HAProxy or nginx."""

import shutil
import signal
import subprocess
import sys
import tomllib

import pytest

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, Process, wait_until
from tests.support.distant_sites import count_accepted_connections, start_distant_submit
from tests.support.network import can_isolate_network
from tests.support.resources import list_sockets
from tests.support.workload import WIRE_FRACTION, Workload
from tests.test_compatibility import prepare_stored_cluster, stored_cluster  # noqa: F401
from tests.test_compression import get_wire_fraction

# Addresses for documentation, which the namespace's loopback interface gets.
HOST, SECOND_HOST = "192.0.2.1", "192.0.2.2"
NODE_PORTS = {"c1": 7401, "c2": 7402, "c3": 7403, "a1": 7404, "Rack_2.a": 7405}
PROXY_ADDRESS = "127.0.0.1:3128"
PROXY_URL = f"http://partner:pass%2Dword@{PROXY_ADDRESS}"
# The soft limit is systemd's. Its hard limit, 524,288, is above that of many test machines.
OPEN_FILE_LIMITS = "1024:8192"
# Listens at the address of aggregator a1, and holds `count` connections to it through the gateway.
HOLD_CONNECTIONS = """
import resource, socket, ssl, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
host, port, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
outgoing = ssl.MemoryBIO()
try:
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, False, "a1.example").do_handshake()
except ssl.SSLWantReadError:
    hello = outgoing.read()
socket.setdefaulttimeout(30)
listener, pairs = socket.create_server((host, port)), []
for _ in range(count):
    client = socket.create_connection((host, 443))
    client.sendall(hello)
    pairs.append((client, listener.accept()[0]))
for client, server in pairs:
    server.sendall(b"x")
    assert client.recv(1) == b"x"
"""
# A proxy that reads from its client at loopback speed, and forwards 1 MB/s on each connection.
SLOW_PROXY = """
import asyncio
async def forward_bytes(reader, writer):
    while chunk := await reader.read(16384):
        writer.write(chunk)
        await asyncio.sleep(len(chunk) / 1e6)
    writer.close()
async def serve_tunnel(reader, writer):
    host, port = (await reader.readuntil(b"\\r\\n\\r\\n")).split()[1].decode().split(":")
    node_reader, node_writer = await asyncio.open_connection(host, port)
    writer.write(b"HTTP/1.1 200 OK\\r\\n\\r\\n")
    await asyncio.gather(forward_bytes(reader, node_writer), forward_bytes(node_reader, writer))
async def run_proxy():
    await (await asyncio.start_server(serve_tunnel, "127.0.0.1", 3128)).serve_forever()
asyncio.run(run_proxy())
"""
# `bench-link` routes only 127.0.0.0/8 over its link. This routes the hosts over it instead, and runs "$@".
ROUTE_HOSTS = 'ip route add 192.0.2.0/24 dev $(ip route | cut -d" " -f3) && ip link set lo up && exec "$@"'
# Runs "$@" behind a tinyproxy with the configuration file $0.
START_PROXY = f"""
setpriv --pdeathsig KILL tinyproxy -d -c "$0" >&2 &
until ss -Hltn | grep -q {PROXY_ADDRESS}; do sleep 0.05; done
https_proxy=http://{PROXY_ADDRESS} exec "$@"
"""

pytestmark = pytest.mark.skipif(not can_isolate_network(), reason="needs a network namespace")


def set_proxy(cluster, url, exceptions=""):
    cluster.environment.update(HTTPS_PROXY=url, NO_PROXY=exceptions, https_proxy="", no_proxy="")


@pytest.fixture
def start_server(tmp_path):
    processes = []

    def start_program(cluster, program, configuration):
        if shutil.which(program) is None:
            pytest.skip(f"needs {program} on PATH")
        path = tmp_path / f"{program}.conf"
        options = {"tinyproxy": ["-d", "-c"], "haproxy": ["-db", "-f"], "nginx": ["-e", "stderr", "-c"]}
        if program == "nginx":
            configuration = f"daemon off; error_log stderr; pid {path}.pid;\n{configuration}"
            configuration = configuration.replace("worker_processes auto", "worker_processes 1")
        path.write_text(configuration)
        prefix = [*cluster.network.get_command_prefix(program), "prlimit", f"--nofile={OPEN_FILE_LIMITS}"]
        process = Process([*prefix, program, *options[program], path])
        processes.append(process)

        def is_listening():
            assert process.is_running(), process.wait_for_exit()
            return any(socket.is_listening for socket in list_sockets(process.child.pid))

        wait_until(is_listening, f"listener of {program}")
        return process

    yield start_program
    for process in processes:
        # Killing nginx's master would leave its worker running.
        process.send_signal(signal.SIGTERM)
        process.wait_for_exit()


def start_proxy(cluster, start_server, ports):
    rules = "".join(f"ConnectPort {port}\n" for port in ports)
    settings = "Listen 127.0.0.1\nPort 3128\nMaxClients 200\nBasicAuth partner pass-word\n"
    return start_server(cluster, "tinyproxy", settings + rules)


def start_gateway(cluster, start_server, program):
    options = {"connections_per_worker": 2000} if program == "nginx" else {}
    result = cluster.run_command("gateway", "config", program, **options).expect_success()
    return start_server(cluster, program, result["configuration"])


@pytest.fixture
def remote_cluster(tmp_path, workload):
    """Has sites 1 to 3. The proxy refuses the URL in its nodes' environment."""
    cluster = Cluster(tmp_path / "cluster", isolated=True)
    for host in (HOST, SECOND_HOST):
        subprocess.run(
            [*cluster.network.get_command_prefix("ip"), "ip", "address", "add", host, "dev", "lo"], check=True
        )
    roles = {name: "coordinator" if name.startswith("c") else "aggregator" for name in NODE_PORTS}
    hosts = dict.fromkeys(NODE_PORTS, HOST) | {"Rack_2.a": SECOND_HOST}
    inventory = tmp_path / "hosts.toml"
    inventory.write_text(
        "".join(
            f'[[{roles[name]}]]\nname = "{name}"\naddress = "{hosts[name]}:{port}"\n'
            for name, port in NODE_PORTS.items()
        )
    )
    try:
        options = {"like": workload.model_path, "inventory": inventory, "sites": "1-3"}
        cluster.run_command("init", cluster.directory, **options).expect_success()
        set_proxy(cluster, PROXY_ADDRESS)
        for name, role in roles.items():
            cluster.spawn(role, "--config", cluster.directory / "nodes" / name / "config.toml", name=name)
        set_proxy(cluster, "")
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.close()


@pytest.mark.parametrize("failure_domain", ["rack-9", f" {HOST}"])
def test_added_aggregator_has_the_failure_domain_of_a_member_on_its_host(
    remote_cluster, tmp_path, failure_domain
):
    cluster, inventory = remote_cluster, tmp_path / "new.toml"
    inventory.write_text(
        f'[[aggregator]]\nname = "a3"\naddress = "{HOST}:7406"\nfailure_domain = "{failure_domain}"\n'
    )
    result = cluster.run_command("node", "add", cluster.directory, inventory=inventory)
    result.expect_error(EXIT_USAGE, "failure domains")
    assert {node["name"] for node in cluster.get_status()["nodes"]} == set(NODE_PORTS)


def block_sites(cluster, ports):
    for site in range(1, 5):
        cluster.network.cut_link(f"site-{site}", ports)


def enroll_site(cluster, site):
    token = cluster.run_command("site", "invite", site).expect_success()["invitations"][0]["token"]
    cluster.run_command("enroll", token, site=site, output=cluster.get_profile(site)).expect_success()


def test_sites_use_the_proxy_and_nodes_do_not(remote_cluster, start_server, workload):
    cluster = remote_cluster
    start_proxy(cluster, start_server, NODE_PORTS.values())
    block_sites(cluster, NODE_PORTS.values())
    set_proxy(cluster, PROXY_URL)
    enroll_site(cluster, 4)
    workload.run_round(cluster)
    probes = cluster.run_command("doctor", site=4).expect_success()["probes"]
    assert [probe["proxy"] for probe in probes] == [PROXY_ADDRESS] * len(NODE_PORTS)


def test_uploads_are_compressed_for_a_slow_path_behind_the_proxy(remote_cluster, workload):
    cluster = remote_cluster
    proxy = Process([*cluster.network.get_command_prefix("proxy"), sys.executable, "-c", SLOW_PROXY])
    try:
        wait_until(lambda: any(s.is_listening for s in list_sockets(proxy.child.pid)), "proxy listener")
        set_proxy(cluster, PROXY_URL)
        round_number = cluster.open_round()
        submits = workload.start_submits(cluster, round_number, [1, 2, 3])
        workload.check_commit(cluster, round_number, submits)
    finally:
        proxy.send_signal(signal.SIGTERM)
    assert min(map(get_wire_fraction, submits.values())) < WIRE_FRACTION + 0.04


def test_doctor_names_each_proxy_fault(remote_cluster, start_server):
    cluster = remote_cluster
    proxy = start_proxy(cluster, start_server, set(NODE_PORTS.values()) - {NODE_PORTS["a1"]})

    def run_doctor(url, exceptions=""):
        set_proxy(cluster, url, exceptions)
        result = cluster.run_command("doctor", site=1, leader_timeout="1s")
        assert "secret" not in result.stdout + result.stderr
        return result

    run_doctor(PROXY_URL).expect_error(EXIT_UNAVAILABLE, f"{HOST}:{NODE_PORTS['a1']}")
    for url in (PROXY_ADDRESS, f"http://partner:secret@{PROXY_ADDRESS}"):
        run_doctor(url).expect_error(EXIT_USAGE, PROXY_ADDRESS, "user and password")
    for url in (f"socks5://partner:secret@{PROXY_ADDRESS}", f"http://partner:a@secret@{PROXY_ADDRESS}"):
        run_doctor(url).expect_error(EXIT_USAGE, "HTTPS_PROXY must be")
    proxy.kill()
    run_doctor(PROXY_URL).expect_error(EXIT_UNAVAILABLE, f"cannot use the proxy {PROXY_ADDRESS}")
    for exceptions in ("example.org, 192.0.2.0/24", HOST, "*"):
        set_proxy(cluster, PROXY_URL, exceptions)
        cluster.run_command("round", "list", site=1, leader_timeout="5s").expect_success()


@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_sites_need_only_port_443_of_the_gateway(remote_cluster, start_server, workload, tmp_path, program):
    cluster = remote_cluster
    cluster.run_command("gateway", "set", HOST).expect_error(EXIT_UNAVAILABLE, "gateway config")
    cluster.run_command("gateway", "config", program, site=1).expect_error(EXIT_REFUSED)
    gateway = start_gateway(cluster, start_server, program)
    cluster.run_command("gateway", "set", HOST).expect_success()
    for site in (1, 2, 3):
        cluster.run_command("renew", site=site).expect_success()
    assert tomllib.loads(cluster.get_profile(1).read_text())["coordinators"][0] == f"c1@{HOST}:443"
    added = cluster.run_command("node", "add", cluster.directory, inventory=tmp_path / "hosts.toml")
    assert added.expect_success()["nodes"] == []

    start_proxy(cluster, start_server, [443])
    block_sites(cluster, [443, *NODE_PORTS.values()])
    cluster.run_command("renew").expect_success()
    set_proxy(cluster, PROXY_URL)
    enroll_site(cluster, 4)
    workload.run_round(cluster)

    set_proxy(cluster, "")
    cluster.network.heal_partitions()
    cluster.run_command("gateway", "clear").expect_success()
    cluster.run_command("renew", site=4).expect_success()
    gateway.kill()
    workload.check_output(cluster.fetch_round(1, site=4))


class TestDistantSite:
    @pytest.fixture
    def workload(self, tmp_path):
        return Workload(tmp_path / "updates", [1], element_count=16_000_000)

    @pytest.mark.parametrize("program", ["haproxy", "nginx", "tinyproxy"])
    def test_relay_closes_no_stripe(self, remote_cluster, start_server, workload, tmp_path, program):
        cluster, prefix = remote_cluster, ["sh", "-c", ROUTE_HOSTS, "sh"]
        if program != "tinyproxy":
            start_gateway(cluster, start_server, program)
            cluster.run_command("gateway", "set", HOST).expect_success()
            cluster.run_command("renew", site=1).expect_success()
        elif shutil.which(program):
            (tmp_path / "proxy.conf").write_text("Listen 127.0.0.1\nPort 3128\nMaxClients 200\n")
            prefix += ["sh", "-c", START_PROXY, tmp_path / "proxy.conf"]
        else:
            pytest.skip(f"needs {program} on PATH")
        round_number = cluster.open_round([1], min_sites=1)
        initial_count = count_accepted_connections(cluster)
        submit = start_distant_submit(cluster, workload, 1, round_number, prefix)
        wait_until(
            lambda: not submit.is_running() or count_accepted_connections(cluster) > initial_count + 150,
            "end of the upload",
        )
        # The upload has 32 stripes, and a gateway doubles the connections.
        assert 32 <= count_accepted_connections(cluster) - initial_count <= 150
        workload.check_commit(cluster, round_number, {1: submit})


@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_gateway_holds_more_connections_than_its_soft_limit(remote_cluster, start_server, program):
    def start_with_unused_port(cluster, program, configuration):
        return start_server(cluster, program, configuration.replace(f":{NODE_PORTS['a1']}", ":7499"))

    start_gateway(remote_cluster, start_with_unused_port, program)
    prefix = remote_cluster.network.get_command_prefix("site-1")
    subprocess.run([*prefix, sys.executable, "-c", HOLD_CONNECTIONS, HOST, "7499", "1800"], check=True)


def test_stored_certificates_work_behind_a_gateway(stored_cluster, start_server):  # noqa: F811
    # No proxy runs, so this also shows that loopback addresses bypass it.
    set_proxy(stored_cluster, PROXY_URL)
    cluster = prepare_stored_cluster(stored_cluster)
    expected = cluster.fetch_round(2, ".safetensors").read_bytes()
    start_gateway(cluster, start_server, "haproxy")
    cluster.run_command("gateway", "set", "localhost").expect_success()
    block_sites(
        cluster,
        [port for node in cluster.list_nodes("aggregator") for port in cluster.get_listen_ports(node)],
    )
    assert cluster.fetch_round(2, ".safetensors", site=2).read_bytes() == expected
