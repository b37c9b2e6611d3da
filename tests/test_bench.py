"""`demo` and `bench`: their figures, their faults, their verification and their clean-up."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from tests.support.cluster import format_options
from tests.support.command import BINARY, EXIT_USAGE, FAILPOINTS_BINARY, Process, Result, wait_until
from tests.support.network import can_isolate_network

EXIT_VERIFICATION_FAILED = 1


def start_bench(directory: Path, *flags: str, **options: object) -> Process:
    return Process([BINARY, "bench", "--json", *flags, *format_options({"directory": directory, **options})])


def run_bench(directory: Path, *flags: str, **options: object) -> Result:
    result = start_bench(directory, *flags, **options).wait_for_exit()
    check_clean_up(directory)
    return result


def check_clean_up(directory: Path) -> None:
    assert list(directory.iterdir()) == []
    command_lines = (" ".join(process.info["cmdline"] or []) for process in psutil.process_iter(["cmdline"]))
    assert [line for line in command_lines if str(directory) in line] == []


def test_demo_prints_a_verified_round(tmp_path):
    demo = subprocess.run([BINARY, "demo", "--directory", tmp_path], capture_output=True, text=True)
    assert demo.returncode == 0, demo
    for expected in ("committed 32 of 32 updates", "throughput", "peak memory", "bit-identical"):
        assert expected in demo.stdout
    check_clean_up(tmp_path)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_removes_the_cluster_and_its_sites(tmp_path, signal_number):
    bench = start_bench(tmp_path, sites=4, update_size="100MB", uplink="100kB/s")
    bench.wait_for_bytes_sent(1)
    children = psutil.Process(bench.child.pid).children()
    bench.send_signal(signal_number)
    assert bench.wait_for_exit().exit_code == -signal_number
    check_clean_up(tmp_path)
    assert len(children) == 3 + 4 + 1
    wait_until(lambda: not any(map(is_alive, children)), "exit of the children")


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("dtype", ["f32", "bf16", "f16"])
def test_bench_reports_the_contract_keys(tmp_path, dtype):
    options = {"sites": 10, "update_size": "2MB", "aggregators": 3, "slices": 7, "memory_limit": "128MB"}
    report = run_bench(tmp_path, dtype=dtype, pass_size=3, site_processes=3, **options).expect_success()
    assert report["verified"] is True
    assert (report["accepted_count"], report["accepted_bytes"]) == (10, 20_000_000)
    assert report["sent_bytes_per_accepted_byte"] == report["sent_bytes"] / 20_000_000 >= 1
    assert (
        0 < report["aggregator_peak_memory_bytes"] <= report["aggregator_memory_limit_bytes"] == 128_000_000
    )
    assert report["written_bytes_per_accepted_byte"] == report["aggregator_written_bytes"] / 20_000_000
    assert report["lower_bound_seconds"] is None
    for key in ("round_seconds", "aggregator_cpu_seconds", "coordinator_log_bytes", "preparation_seconds"):
        assert report[key] > 0


@pytest.mark.parametrize(
    ("options", "expected_bound"),
    [
        ({"uplink": "1MB/s", "uplink_spread": 20}, 2.0),
        ({"uplink": "2MB/s", "ready_spread": "1s"}, 2.0),
        pytest.param(
            {"uplink": "2MB/s", "ready_spread": "1s", "round_trip": "20ms"},
            2.0,
            marks=pytest.mark.skipif(not can_isolate_network(), reason="needs network namespaces"),
        ),
        ({"max_ingress": "2MB/s", "slow_aggregator": 0.5}, 16 / 7),
    ],
)
def test_limits_slow_the_round_to_its_lower_bound(tmp_path, options, expected_bound):
    report = run_bench(tmp_path, sites=8, update_size="2MB", **options).expect_success()
    assert report["lower_bound_seconds"] == pytest.approx(expected_bound)
    assert report["lower_bound_ratio"] == pytest.approx(report["round_seconds"] / expected_bound)
    # A rate limiter allows a small burst.
    assert report["lower_bound_ratio"] > 0.9


def test_site_faults_exclude_only_lost_sites(tmp_path):
    fractions = {f"{fault}_fraction": 0.1 for fault in ("stall", "restart", "dropout", "absent")}
    options = {"sites": 20, "update_size": "8MB", "pass_size": 4, "stall_time": "500ms", "site_timeout": "5s"}
    report = run_bench(tmp_path, **options, **fractions).expect_success()
    assert (report["verified"], report["accepted_count"]) == (True, 16)
    assert report["sent_bytes"] > report["accepted_bytes"]


@pytest.mark.parametrize(
    ("option", "role"), [("kill_aggregator_at", "aggregator"), ("kill_leader_at", "coordinator")]
)
def test_rounds_survive_a_killed_node(tmp_path, option, role):
    result = run_bench(tmp_path, sites=6, update_size="4MB", uplink="2MB/s", rounds=2, **{option: 0.3})
    assert result.expect_success()["round_count"] == 2
    reports = [line for line in result.lines if line.get("event") == "round"]
    assert [(report["verified"], report["accepted_count"]) for report in reports] == [(True, 6)] * 2
    assert [[name.split("-")[0] for name in report["killed_nodes"]] for report in reports] == [[role]] * 2


@pytest.mark.parametrize(("mode", "expected_rounds"), [("after", [1, 2]), ("concurrent", [None, 1])])
def test_all_sites_download_the_result(tmp_path, mode, expected_rounds):
    result = run_bench(tmp_path, sites=5, update_size="2MB", max_egress="5MB/s", rounds=2, download=mode)
    summary = result.expect_success()
    assert [
        line.get("download_round") for line in result.lines if line.get("event") == "round"
    ] == expected_rounds
    assert summary["download_bytes"] >= 10_000_000
    assert summary["download_lower_bound_seconds"] == pytest.approx(0.5)
    assert (summary["concurrent_download_slowdown"] is not None) == (mode == "concurrent")


@pytest.mark.parametrize(("flags", "expected"), [([], 0.835), (["--no-compression"], 1)])
def test_reports_wire_bytes_beside_payload_bytes(tmp_path, flags, expected):
    options = {"sites": 2, "update_size": "4MB", "slices": 4, "max_egress": "2MB/s", "uplink": "4MB/s"}
    report = run_bench(tmp_path, "--download", *flags, values="weights", **options).expect_success()
    for direction in ("sent", "download"):
        assert report[f"{direction}_wire_bytes"] == pytest.approx(
            expected * report[f"{direction}_bytes"], rel=0.1
        )


def test_periods_time_the_download_the_training_and_the_upload(tmp_path):
    options = {"sites": 6, "update_size": "2MB", "uplink": "4MB/s", "training_time": "500ms", "rounds": 2}
    result = run_bench(tmp_path, values="weights", **options)
    result.expect_success()
    reports = [line for line in result.lines if line.get("event") == "round"]
    assert [(report["download_round"], report["round"]) for report in reports] == [(2, 3), (3, 4)]
    for report in reports:
        assert report["verified"] and report["download_bytes"] >= 12_000_000
        assert report["period_lower_bound_seconds"] == pytest.approx(1.5)
        assert report["period_seconds"] > report["download_seconds"] + 0.5 > 0.8


@pytest.mark.skipif(not can_isolate_network(), reason="needs network namespaces")
@pytest.mark.parametrize("packet_loss", [0, 0.001])
def test_round_trips_delay_packets(tmp_path, packet_loss):
    options = {"sites": 4, "update_size": "1MB", "round_trip": "10ms,100ms", "packet_loss": packet_loss}
    report = run_bench(tmp_path, "--download", **options).expect_success()
    assert report["verified"] is True
    # Each direction needs a call to the leader, two handshakes and a request before its first byte.
    assert min(report["round_seconds"], report["download_seconds"]) > 0.4


@pytest.mark.skipif(not can_isolate_network(), reason="needs network namespaces")
def test_reference_workload_survives_its_faults(tmp_path):
    size = {"sites": 14, "update_size": "2MB", "aggregators": 4}
    times = {"ready_spread": "1s", "stall_time": "500ms", "site_timeout": "5s"}
    report = run_bench(tmp_path, "--faults", workload="many-slow", **size, **times).expect_success()
    assert (report["verified"], len(report["killed_nodes"])) == (True, 2)


def test_shares_drive_an_existing_cluster(cluster, workload):
    def start_share(share: str, *arguments: object) -> Process:
        options = {"site_profiles": cluster.directory / "sites", "share": share, "sites": 4, "rounds": 2}
        return cluster.spawn("bench", *format_options(options), *arguments)

    operator = ["--profile", cluster.get_profile()]
    shares = [start_share("1/3"), start_share("0/3", *operator), start_share("2/3", "--verify", *operator)]
    reports = [share.wait_for_exit().expect_success() for share in shares]
    assert [(report["verified"], report["accepted_count"]) for report in reports] == [
        (None, 1),
        (True, 4),
        (True, 4),
    ]
    assert reports[1]["accepted_bytes"] == 4 * workload.update_bytes
    assert cluster.show_round(reports[0]["round"])["accepted"] == workload.sites


def test_refuses_more_sites_than_the_descriptor_limit_allows(tmp_path):
    options = format_options({"directory": tmp_path, "sites": 900})
    bench = Process(["prlimit", "--nofile=1000", BINARY, "bench", "--json", *options])
    bench.wait_for_exit().expect_error(EXIT_USAGE, "1000 open files")


def test_dropping_a_healthy_site_fails_the_benchmark(tmp_path):
    options = {
        "sites": 4,
        "update_size": "8MB",
        "stall_fraction": 0.25,
        "stall_time": "10s",
        "site_timeout": "2s",
    }
    error = run_bench(tmp_path, **options).expect_error(EXIT_VERIFICATION_FAILED, "healthy sites")
    assert (error["verified"], error["accepted_count"]) == (False, 3)


@pytest.mark.parametrize("bug", ["bug-double-count", "bug-arrival-order"])
def test_verification_catches_a_planted_bug(tmp_path, bug):
    options = {
        "directory": tmp_path,
        "sites": 8,
        "update_size": "4MB",
        "uplink": "4MB/s",
        "uplink_spread": 20,
    }
    bench = Process(
        [FAILPOINTS_BINARY, "bench", "--json", *format_options(options)], {"FAILPOINTS": f"{bug}=return"}
    )
    error = bench.wait_for_exit().expect_error(EXIT_VERIFICATION_FAILED, "differs from the reference")
    assert error["verified"] is False


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"sites": 0}, "--sites"),
        ({"update_size": "3B"}, "--update-size"),
        ({"aggregators": 1}, "2 aggregators"),
        ({"dropout_fraction": 1}, "too few"),
        ({"stall_fraction": 1.5}, "--stall-fraction"),
        ({"uplink_spread": 20}, "--uplink"),
        ({"download": "concurrent"}, "--rounds"),
        ({"ready_spread": "10s", "cutoff": "5s"}, "--ready-spread"),
        ({"share": "2/2"}, "--share"),
        ({"site_cores": "9999"}, "--site-cores"),
    ],
)
def test_bad_options_name_their_cause(tmp_path, options, cause):
    run_bench(tmp_path, **options).expect_error(EXIT_USAGE, cause)


def test_periods_code_both_directions_against_kept_results(tmp_path):
    options = {"sites": 4, "update_size": "2MB", "slices": 4, "max_egress": "400kB/s", "uplink": "1MB/s"}
    report = run_bench(tmp_path, values="weights", training_time="0s", **options).expect_success()
    # Byte planes alone give 0.835.
    for direction in ("sent", "download"):
        assert report[f"{direction}_wire_bytes"] < 0.82 * report[f"{direction}_bytes"]


@pytest.mark.parametrize("update_dtype", ["f32", "mxfp8"])
def test_sites_read_their_updates_from_cold_files(tmp_path, update_dtype):
    options = {"sites": 3, "update_size": "40MB", "restart_fraction": 0.34, "stall_time": "100ms"}
    report = run_bench(tmp_path, update_files=tmp_path, update_dtype=update_dtype, **options).expect_success()
    assert (report["verified"], report["accepted_count"]) == (True, 3)


def test_missing_directory_for_update_files_is_named(tmp_path):
    result = run_bench(tmp_path, sites=2, update_size="1MB", update_files=tmp_path / "missing")
    assert result.last_line["error"] == "invalid_file"
    assert "--update-files" in result.last_line["message"]


@pytest.mark.skipif(shutil.which("nginx") is None, reason="needs nginx on PATH")
def test_caches_serve_the_downloads(tmp_path):
    report = run_bench(
        tmp_path, "--untimed-checksum", sites=6, update_size="8MB", training_time="0s", caches=2
    ).expect_success()
    assert report["verified"] is True
    assert report["download_cache_bytes"] > 0.5 * report["download_wire_bytes"]


@pytest.mark.parametrize(
    ("dtypes", "expected_scale", "download_fraction"),
    [
        ({}, 500, 1),
        ({"dtype": "bf16"}, 250, 1),
        ({"update_dtype": "mxfp8", "result_dtype": "bf16"}, 500, 0.5),
    ],
)
def test_production_rate_reports_the_period_of_production(
    tmp_path, dtypes, expected_scale, download_fraction
):
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    options = {"sites": 20, "update_size": "3.75MB", "aggregator_cores": cores, "site_cores": cores}
    report = run_bench(
        tmp_path, workload="production-rate", dropout_fraction=0, **options, **dtypes
    ).expect_success()
    assert (report["verified"], report["accepted_count"]) == (True, 20)
    assert report["download_bytes"] == 20 * 3_750_000 * download_fraction
    assert report["production_period_seconds"] == pytest.approx(expected_scale * report["period_seconds"])
    assert report["site_cpu_seconds"] > 0


@pytest.mark.parametrize(("max_staleness", "expected_bound"), [(1, 2.0), (2, 1.0)])
def test_stale_sites_overlap_their_stages(tmp_path, max_staleness, expected_bound):
    options = {"sites": 6, "update_size": "2MB", "slow_site": "2MB/s", "training_time": "1s", "rounds": 3}
    report = run_bench(tmp_path, values="deltas", max_staleness=max_staleness, **options).expect_success()
    assert (report["verified"], report["accepted_count"], report["round_count"]) == (True, 6, 3)
    assert report["period_lower_bound_seconds"] == pytest.approx(expected_bound)
    assert report["period_seconds"] >= 1.0 + (max_staleness == 1) * report["download_seconds"]


def test_timeline_has_the_samples_and_the_phases_of_a_period(tmp_path):
    options = {
        "sites": 10,
        "update_size": "4MB",
        "uplink": "2MB/s",
        "training_time": "1s",
        "timeline": "300ms",
    }
    result = run_bench(tmp_path, "--no-compression", **options)
    report = result.expect_success()
    samples = [event for event in result.lines if event.get("event") == "sample"]
    phases = {phase["phase"]: phase for phase in report["phases"]}
    assert list(phases) == ["download", "offer", "first_byte", "last_byte", "acceptance"]
    assert phases["offer"]["first_seconds"] >= phases["download"]["first_seconds"] + 1
    assert phases["last_byte"]["median_seconds"] >= phases["first_byte"]["median_seconds"] + 1
    assert phases["last_byte"]["last_seconds"] <= report["period_seconds"]
    assert samples[0]["sent_bytes"] == 0 < samples[-1]["sent_bytes"] <= report["sent_bytes"]
    assert samples[-1]["download_bytes"] == report["download_bytes"]
