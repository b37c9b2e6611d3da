"""Generates each site's private text: short reports on one topic."""

import random

TOPICS = [
    (
        ["harbor", "canal", "ferry", "lighthouse"],
        ["measured the tide", "counted the ships", "logged the wind"],
    ),
    (
        ["clinic", "pharmacy", "ward", "laboratory"],
        ["weighed the sample", "checked the dose", "read the scan"],
    ),
    (["orchard", "dairy", "vineyard", "greenhouse"], ["tested the soil", "sold the harvest", "fed the herd"]),
]
DAYS = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday"]


def generate_text(site: int, sentence_count: int, seed: str) -> str:
    """Returns `sentence_count` sentences on the topic of `site`. Different seeds give different samples."""
    generator = random.Random(f"{site} {seed}")
    locations, actions = TOPICS[site % len(TOPICS)]
    return " ".join(
        f"On {generator.choice(DAYS)} the {generator.choice(locations)} team {generator.choice(actions)}."
        for _ in range(sentence_count)
    )
