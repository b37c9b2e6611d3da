"""The `compression` and `reference` options."""

import numpy as np

import shardfold

RATE = "4MB/s"


def test_reference_and_compression_set_the_wire_bytes(tmp_path):
    base = np.random.default_rng(1).standard_normal(500_000, np.float32)
    with shardfold.LocalCluster(base, [1], aggregators=2, coordinators=1) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(base)

        def measure_wire_fraction(client, has_reference):
            reference = np.empty_like(base)
            base_round = client.fetch_into(reference, reference=base)
            update = reference + np.float32(1e-4)
            # Aggregators stop using a reference that makes them wait for a busy disk, so it is cached here.
            for path in cluster.directory.glob(f"nodes/*/data/sums/round-{base_round}-*final*"):
                path.read_bytes()
            round = operator.open_round(min_sites=1)["round"]
            receipt = client.submit(
                update, round, reference=reference if has_reference else None, max_rate=RATE
            )
            assert np.array_equal(client.fetch_arrays()[1]["vector"], update)
            return receipt["wire_bytes"] / receipt["bytes_sent"]

        assert measure_wire_fraction(client, True) < 0.8 < measure_wire_fraction(client, False) < 1
        assert measure_wire_fraction(shardfold.Client(client.profile, compression=False), True) == 1
        client.fetch(tmp_path / "base.npy")
        assert measure_wire_fraction(client, False) < 0.8
