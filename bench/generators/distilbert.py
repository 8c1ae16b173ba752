"""DistilBERT's forward pass in NumPy, which spares the benchmarks a deep-learning framework."""

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.numpy import load_file

MODEL = "distilbert/distilbert-base-uncased"
HEADS = 12


def gelu(x: np.ndarray) -> np.ndarray:
    return 0.5 * x * (1 + np.tanh(x * (0.7978846 + 0.0356774 * x * x)))


class DistilBert:
    def __init__(self, layers: int) -> None:
        self.weights, self.layers = load_file(hf_hub_download(MODEL, "model.safetensors")), layers

    def weight(self, name: str) -> np.ndarray:
        return self.weights[f"distilbert.{name}"]

    def linear(self, x: np.ndarray, name: str) -> np.ndarray:
        return np.tensordot(x, self.weight(f"{name}.weight").T, 1) + self.weight(f"{name}.bias")

    def norm(self, x: np.ndarray, name: str) -> np.ndarray:
        x = (x - x.mean(-1, keepdims=True)) / x.std(-1, keepdims=True)
        return x * self.weight(f"{name}.weight") + self.weight(f"{name}.bias")

    def attend(self, x: np.ndarray, name: str) -> np.ndarray:
        query, key, value = (
            self.linear(x, f"{name}.{part}_lin").reshape(*x.shape[:2], HEADS, -1).swapaxes(1, 2)
            for part in "qkv"
        )
        scores = query @ key.swapaxes(2, 3) / query.shape[-1] ** 0.5
        shares = np.exp(scores - scores.max(-1, keepdims=True))
        mixed = shares / shares.sum(-1, keepdims=True) @ value
        return self.linear(mixed.swapaxes(1, 2).reshape(x.shape), f"{name}.out_lin")

    def states(self, tokens: np.ndarray) -> np.ndarray:
        """(passage, token) IDs, with no padding, to (passage, token, 768) states."""
        words, places = (self.weight(f"embeddings.{kind}_embeddings.weight") for kind in ("word", "position"))
        x = self.norm(words[tokens] + places[: tokens.shape[1]], "embeddings.LayerNorm")
        for layer in (f"transformer.layer.{i}" for i in range(self.layers)):
            x = self.norm(x + self.attend(x, f"{layer}.attention"), f"{layer}.sa_layer_norm")
            fed = self.linear(gelu(self.linear(x, f"{layer}.ffn.lin1")), f"{layer}.ffn.lin2")
            x = self.norm(x + fed, f"{layer}.output_layer_norm")
        return x
