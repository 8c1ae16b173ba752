"""Which probes a row is a copy of, and which one it is. Only the last round knows whether that matters.

A row may be a copy of every probe, so it has a bit for each. They travel beside the offers and in their
form: a word of bits as the merit, and the word's number as the other row's.
"""

import numpy as np

PROBES = 2_048
_WORDS = PROBES // 64


def of_copies(marks: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The row, number and bits of each word that is not empty, from a mark for each row and probe."""
    packed = np.zeros((len(marks), 8 * _WORDS), np.uint8)
    packed[:, : -(-marks.shape[1] // 8)] = np.packbits(marks, axis=1, bitorder="little")
    row, number = np.nonzero(words := packed.view("<i8"))
    return row, number, words[row, number]


def of_probes(row: np.ndarray, probe: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The same, for rows that are those probes."""
    return row, _WORDS + probe // 64, 1 << probe % 64


def seen(number: np.ndarray, bits: np.ndarray) -> tuple[list[int], list[int]]:
    """From the words of some rows: the probes that are among them, and those that have a copy among them."""
    words = np.zeros(2 * _WORDS, "<i8")
    np.bitwise_or.at(words, number, bits)
    copied, present = np.unpackbits(words.view(np.uint8), bitorder="little").reshape(2, -1)
    return np.flatnonzero(present).tolist(), np.flatnonzero(copied).tolist()
