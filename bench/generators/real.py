"""Real embeddings, built once from public sources and cached as .npy files.

    python -m bench.generators.real [NAME ...]

text384     670,000 dictionary phrases embedded by all-MiniLM-L6-v2 (float16, unit length, not centred)
tokens384   2M tokens of those phrases in context: the same model's last states (float16, not normalised)
text768     100,000 of the shorter phrases, embedded by all-mpnet-base-v2 (float16, unit length)
tokens768   300,000 tokens of computing manuals: DistilBERT's fourth layer (float16, not normalised)
pixels784   the 70,000 Fashion-MNIST images as raw pixels in [0, 1] (float32)
images512   the same images embedded by ResNet-18 (float16, non-negative, not normalised)

Credits: WordNet 3.0 (Princeton University, WordNet licence) and the GNU Collaborative International
Dictionary of English (GPL), from Debian's wordnet-base and dict-gcide; Fashion-MNIST (Xiao, Rasul and
Vollgraf, Zalando Research, MIT), from Debian's dataset-fashion-mnist; all-MiniLM-L6-v2 (ONNX export
by Xenova) and all-mpnet-base-v2 (Sentence Transformers, Apache 2.0); ResNet-18 a1_in1k (timm, Apache 2.0);
DistilBERT (Hugging Face, Apache 2.0); the Free On-line Dictionary of Computing (Denis Howe, GFDL), Python's
manual (PSF licence) and Linux's (GPL), from Debian's dict-foldoc, python3.11-doc and linux-doc-6.1.
Building needs apt-get, dpkg and the `bench` extra. The cache is $MEDOID_BENCH_CACHE, or ./.cache.
"""

import fcntl
import gzip
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.generators.stream import unit

TEXT_MODEL = "Xenova/all-MiniLM-L6-v2"
TOKENS = 16  # of a phrase
PASSAGE = 32


def cache_dir() -> Path:
    path = Path(os.environ.get("MEDOID_BENCH_CACHE", ".cache"))
    path.mkdir(parents=True, exist_ok=True)
    return path


def built(path: Path, write: Callable[[Path], None]) -> Path:
    """The file, written first if need be. Of processes that want it at once, one writes and the rest wait."""
    with path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            write(partial := path.with_suffix(".partial.npy"))
            partial.rename(path)
    return path


def path_of(name: str) -> Path:
    return built(cache_dir() / f"{name}.npy", lambda path: np.save(path, BUILDERS[name]()))


def load(name: str) -> np.ndarray:
    return np.asarray(np.load(path_of(name), mmap_mode="r"))


def debian_files(package: str) -> Path:
    """Unpack a Debian package into the cache, without installing it."""
    root = cache_dir() / "debian" / package
    if not root.exists():
        root.parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=root.parent) as work:
            subprocess.run(["apt-get", "download", "-qq", package], cwd=work, check=True)
            subprocess.run(["dpkg", "-x", *Path(work).glob("*.deb"), Path(work, "root")], check=True)
            Path(work, "root").rename(root)
    return root


def phrases() -> list[str]:
    pieces = []
    for part in ("noun", "verb", "adj", "adv"):
        entries = debian_files("wordnet-base") / f"usr/share/wordnet/data.{part}"
        for line in entries.read_text(errors="replace").splitlines():
            pieces += line.partition("|")[2].split(";")
    gcide = gzip.decompress((debian_files("dict-gcide") / "usr/share/dictd/gcide.dict.dz").read_bytes())
    for entry in gcide.decode(errors="replace").split("\n\n"):
        # Brackets hold etymologies and backslashes hold pronunciations.
        prose = re.sub(r"\s+", " ", re.sub(r"\[[^\]]*\]|\\[^\\]*\\", "", entry))
        pieces += re.split(r"[.;]\s", prose)
    return [piece.strip() for piece in pieces if len(piece.split()) >= 3]


def manuals() -> list[str]:
    """The paragraphs of prose in a dictionary of computing and in Python's and Linux's manuals."""
    foldoc = debian_files("dict-foldoc") / "usr/share/dictd/foldoc.dict.dz"
    texts = [gzip.decompress(foldoc.read_bytes())]
    for package in ("python3.11-doc", "linux-doc-6.1"):
        texts += [path.read_bytes() for path in sorted(debian_files(package).rglob("*.rst.txt"))]
    paragraphs = b"\n\n".join(texts).decode(errors="replace").split("\n\n")
    return [p for p in paragraphs if len(re.findall(r" [a-z]+", p)) > max(8, len(p) / 10)]


def in_batches(embed: Callable, items, size: int) -> np.ndarray:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return np.concatenate(
            list(pool.map(embed, (items[i : i + size] for i in range(0, len(items), size))))
        )


def minilm() -> Callable:
    """all-MiniLM-L6-v2, as a function from token IDs and their mask to the last layer's states."""
    import onnxruntime
    from huggingface_hub import hf_hub_download

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model = onnxruntime.InferenceSession(hf_hub_download(TEXT_MODEL, "onnx/model.onnx"), options)
    return lambda tokens, mask: model.run(
        None, {"input_ids": tokens, "attention_mask": mask, "token_type_ids": 0 * mask}
    )[0]


def tokenize(texts: list[str], length: int, model: str = TEXT_MODEL) -> tuple[np.ndarray, np.ndarray]:
    """Token IDs, cut or padded to the length, and their mask. DistilBERT has MiniLM's vocabulary."""
    from huggingface_hub import hf_hub_download
    from tokenizers import Padding, Tokenizer, Truncation

    tokenizer = Tokenizer.from_file(hf_hub_download(model, "tokenizer.json")).compile()
    encoded = tokenizer.encode_batch(texts, padding=Padding(length=length), truncation=Truncation(length))
    return np.array([e.ids for e in encoded], np.int64), np.array(
        [e.attention_mask for e in encoded], np.int64
    )


def text384() -> np.ndarray:
    model = minilm()

    def embed(batch: np.ndarray) -> np.ndarray:
        tokens, mask = batch.swapaxes(0, 1)
        return unit(np.einsum("btd,bt->bd", model(tokens, mask), mask.astype(np.float32))).astype(np.float16)

    return in_batches(embed, np.stack(tokenize(phrases(), TOKENS), 1), 128)


def text768() -> np.ndarray:
    from threadpoolctl import threadpool_limits

    from bench.generators.encoders import MPNet

    model = MPNet(layers=12)
    tokens, mask = tokenize(phrases()[::2], model.MOST_TOKENS + 1, model.MODEL)
    lengths = mask.sum(1)
    short = np.flatnonzero(lengths <= model.MOST_TOKENS)
    chosen = short[np.linspace(0, len(short) - 1, 100_000).astype(int)]
    # Phrases of one length need no padding.
    groups = (tokens[chosen[lengths[chosen] == length], :length] for length in np.unique(lengths[chosen]))
    with threadpool_limits(1):
        means = [in_batches(lambda batch: model.states(batch).mean(1), group, 64) for group in groups]
    return unit(np.concatenate(means)).astype(np.float16)


def token_states(model: Callable, texts: list[str], rows: int) -> np.ndarray:
    """A row for each token, in the text's order, of passages drawn from the whole text."""
    words = " ".join(texts).split()
    # A word is at least a token, so no passage needs padding.
    passages = [" ".join(words[i : i + PASSAGE]) for i in range(0, len(words) - PASSAGE, PASSAGE)]
    chosen = np.linspace(0, len(passages) - 1, rows // PASSAGE).astype(int)
    tokens, _ = tokenize([passages[i] for i in chosen], PASSAGE + 2)
    states = in_batches(lambda batch: model(batch)[:, 1:-1].astype(np.float16), tokens, 16)
    return states.reshape(rows, -1)


def tokens384() -> np.ndarray:
    model = minilm()
    return token_states(lambda tokens: model(tokens, np.ones_like(tokens)), phrases(), 2_000_000)


def tokens768() -> np.ndarray:
    from threadpoolctl import threadpool_limits

    from bench.generators.encoders import DistilBert

    with threadpool_limits(1):
        return token_states(DistilBert(layers=4).states, manuals(), 300_000)


def pixels784() -> np.ndarray:
    folder = debian_files("dataset-fashion-mnist") / "usr/share/datasets/fashion-mnist"
    files = [gzip.decompress((folder / f"{s}-images-idx3-ubyte.gz").read_bytes()) for s in ("train", "t10k")]
    pixels = np.concatenate([np.frombuffer(file, np.uint8, offset=16) for file in files])
    return pixels.reshape(-1, 784) / np.float32(255)


def image_labels() -> np.ndarray:
    folder = debian_files("dataset-fashion-mnist") / "usr/share/datasets/fashion-mnist"
    files = [gzip.decompress((folder / f"{s}-labels-idx1-ubyte.gz").read_bytes()) for s in ("train", "t10k")]
    return np.concatenate([np.frombuffer(file, np.uint8, offset=8) for file in files])


def images512() -> np.ndarray:
    from threadpoolctl import threadpool_limits

    from bench.generators.resnet import ResNet18

    with threadpool_limits(1):
        return in_batches(ResNet18().embed, load("pixels784").reshape(-1, 28, 28), 64).astype(np.float16)


BUILDERS = {build.__name__: build for build in (text384, text768, tokens384, tokens768, pixels784, images512)}

if __name__ == "__main__":
    for name in sys.argv[1:] or BUILDERS:
        print(path_of(name), load(name).shape, flush=True)
