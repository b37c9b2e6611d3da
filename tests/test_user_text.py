"""Names and paths stay text in what the commands print, and a wrong input file costs little."""

import csv
import shlex
import subprocess

import pytest

from tests.support.command import BINARY, EXIT_USAGE, Process, run_shardfold


def test_site_names_are_no_formulas_in_the_token_table(cluster, tmp_path):
    names = {"=1+2": "'=1+2", "@SUM(A1)": "'@SUM(A1)", "-3": "'-3", "a;+b": "a;'+b", "A-B, C=D": "A-B, C=D"}
    with (tmp_path / "sites.csv").open("w") as file:
        csv.writer(file).writerows([("site", "name"), *enumerate(names, 11)])
    command = [BINARY, "site", "invite", "--csv", file.name, "--profile", cluster.get_profile()]
    rows = csv.DictReader(subprocess.check_output(command, text=True).splitlines())
    assert [row["name"] for row in rows] == list(names.values())
    sites = cluster.run_command("site", "list").expect_success()["sites"]
    assert [site["name"] for site in sites if site["name"]] == list(names)


def test_suggested_commands_quote_their_paths(cluster, tmp_path):
    path = tmp_path / "Bo's site $HOME; 7.toml"
    token = cluster.run_command("site", "invite", 7).expect_success()["invitations"][0]["token"]
    text = subprocess.check_output([BINARY, "enroll", token, "--output", path], text=True)
    arguments = text.partition(": shardfold ")[2]
    assert Process(["sh", "-c", f'"$0" {arguments}', BINARY]).wait_for_exit().exit_code == 0

    message = run_shardfold("local", "start", path).expect_error(EXIT_USAGE)["message"]
    assert shlex.split(message.split("`")[1])[3] == str(path)


@pytest.mark.parametrize("kind", ["sparse", "endless"])
def test_huge_file_in_place_of_a_small_one_is_refused(cluster, workload, tmp_path, kind):
    path = "/dev/zero"
    if kind == "sparse":
        path = tmp_path / "model.safetensors"
        with path.open("wb") as file:
            file.truncate(500_000_000)
    for command in [
        ("status", "--profile", path),
        ("aggregator", "--config", path),
        ("coordinator", "--config", path),
        ("doctor", "--config", path),
        ("renew", "--profile", cluster.get_profile(1), "--authority", path),
        ("init", tmp_path / "new", "--like", workload.model_path, "--inventory", path),
        ("site", "invite", "--profile", cluster.get_profile(), "--csv", path),
    ]:
        run_shardfold(*command).expect_error(EXIT_USAGE, str(path), "exceeds the limit")
