"""Build docs/sample, the tutorial's data: Fashion-MNIST embedded by ResNet-18, laid out as LAION is.

python -m bench.tutorial_sample
"""

import base64
import gzip
import io
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from PIL import Image

from bench.generators import real

FOLDER = Path(__file__).parent.parent / "docs" / "sample"
LABELS = np.array(
    ["t-shirt", "trouser", "pullover", "dress", "coat", "sandal", "shirt", "sneaker", "bag", "ankle boot"]
)
TRAIN, SHARD, DIM = 60_000, 2000, 48
EVALUATION = np.arange(TRAIN, TRAIN + 500)


def inline_picture(pixels: np.ndarray) -> str:
    file = io.BytesIO()
    Image.fromarray(pixels).save(file, "WEBP", quality=40, method=6)
    return "data:image/webp;base64," + base64.b64encode(file.getvalue()).decode()


def main() -> None:
    vectors = real.load("images512").astype(np.float32)
    vectors -= vectors.mean(0)
    vectors = vectors @ np.linalg.eigh(vectors.T @ vectors).eigenvectors[:, : -DIM - 1 : -1]
    vectors = (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float16)
    source = real.debian_files("dataset-fashion-mnist") / "usr/share/datasets/fashion-mnist"
    labels = LABELS[real.image_labels()]
    files = [gzip.decompress((source / f"{s}-images-idx3-ubyte.gz").read_bytes()) for s in ("train", "t10k")]
    pictures = np.concatenate([np.frombuffer(file, np.uint8, offset=16) for file in files]).reshape(
        -1, 28, 28
    )

    rows = np.concatenate([EVALUATION, np.arange(4 * SHARD - len(EVALUATION))])
    for number, shard in enumerate(rows.reshape(-1, SHARD)):
        month = FOLDER / ("january" if number < 3 else "february")
        for part in ("img_emb", "metadata"):
            (month / part).mkdir(parents=True, exist_ok=True)
        np.save(month / "img_emb" / f"img_emb_{number}.npy", vectors[shard])
        metadata = {
            "key": [f"{row:09}" for row in shard],
            "url": [f"fashion-mnist:{'train' if row < TRAIN else 't10k'}/{row % TRAIN}" for row in shard],
            "label": labels[shard],
            "picture": [inline_picture(pixels) for pixels in pictures[shard]],
        }
        pq.write_table(
            pa.table(metadata), month / "metadata" / f"metadata_{number}.parquet", compression="zstd"
        )
    (FOLDER / "evaluation.txt").write_text("".join(f"{row:09}\n" for row in EVALUATION))


if __name__ == "__main__":
    main()
