"""Changes to an update that keep the XXH3 checksum of its block.

XXH3 multiplies odd words by even words XOR its secret. Where that is 0, two sign flips cancel.
"""

import numpy as np

# The first and third 32-bit words of XXH3's default secret, which key one accumulator in two stripes.
SECRET_WORDS = (0x396CFEB8, 0x2C81017C)


def prepare_collision(values: np.ndarray) -> None:
    """`values` are float32, and start at a multiple of 1,024 bytes in their block."""
    values[[1, 17]] = abs(values[[1, 17]])
    values.view(np.uint32)[[0, 16]] = SECRET_WORDS


def apply_collision(values: np.ndarray) -> None:
    values[[1, 17]] *= -1
