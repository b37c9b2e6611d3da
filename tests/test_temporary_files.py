"""What a crash leaves in a node's data directory."""


def test_start_deletes_the_files_of_interrupted_writes(start_cluster, workload):
    """`write_private_file` creates such a name, and renames it after its fsync."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1)
    nodes = ["aggregator-0", "coordinator-0"]
    cluster.kill_nodes(*nodes)
    directories = [*map(cluster.get_data_directory, nodes), cluster.get_data_directory(nodes[1]) / "raft"]
    for directory in directories:
        for name in (".tmpAb12Cd", ".tmp-notes"):
            (directory / name).write_bytes(bytes(4096))
    cluster.start_nodes(*nodes)
    workload.run_round(cluster)
    for directory in directories:
        assert not (directory / ".tmpAb12Cd").exists()
        assert (directory / ".tmp-notes").exists()
