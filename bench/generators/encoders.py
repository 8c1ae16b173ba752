"""Two text encoders' forward passes in NumPy, which spares the benchmarks a deep-learning framework."""

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.numpy import load_file

HEADS = 12


def gelu(x: np.ndarray) -> np.ndarray:
    return 0.5 * x * (1 + np.tanh(x * (0.7978846 + 0.0356774 * x * x)))


class DistilBert:
    MODEL, PREFIX, LAYER = "distilbert/distilbert-base-uncased", "distilbert.", "transformer.layer"
    ATTENTION = "attention.q_lin", "attention.k_lin", "attention.v_lin", "attention.out_lin", "sa_layer_norm"
    FEEDING = "ffn.lin1", "ffn.lin2", "output_layer_norm"
    FIRST_PLACE = 0

    def __init__(self, layers: int) -> None:
        self.weights, self.layers = load_file(hf_hub_download(self.MODEL, "model.safetensors")), layers

    def weight(self, name: str) -> np.ndarray:
        return self.weights[self.PREFIX + name]

    def linear(self, x: np.ndarray, name: str) -> np.ndarray:
        return np.tensordot(x, self.weight(f"{name}.weight").T, 1) + self.weight(f"{name}.bias")

    def norm(self, x: np.ndarray, name: str) -> np.ndarray:
        x = (x - x.mean(-1, keepdims=True)) / x.std(-1, keepdims=True)
        return x * self.weight(f"{name}.weight") + self.weight(f"{name}.bias")

    def attention_bias(self, length: int) -> np.ndarray | float:
        return 0.0

    def attend(self, x: np.ndarray, names: list[str]) -> np.ndarray:
        query, key, value = (self.linear(x, n).reshape(*x.shape[:2], HEADS, -1).swapaxes(1, 2) for n in names)
        scores = query @ key.swapaxes(2, 3) / query.shape[-1] ** 0.5 + self.attention_bias(x.shape[1])
        shares = np.exp(scores - scores.max(-1, keepdims=True))
        return (shares / shares.sum(-1, keepdims=True) @ value).swapaxes(1, 2).reshape(x.shape)

    def states(self, tokens: np.ndarray) -> np.ndarray:
        """(passage, token) IDs, with no padding, to (passage, token, 768) states."""
        words, places = (self.weight(f"embeddings.{kind}_embeddings.weight") for kind in ("word", "position"))
        x = self.norm(words[tokens] + places[self.FIRST_PLACE :][: tokens.shape[1]], "embeddings.LayerNorm")
        for layer in range(self.layers):
            names = (f"{self.LAYER}.{layer}.{part}" for part in self.ATTENTION + self.FEEDING)
            *inputs, mixing, first_norm, widening, narrowing, second_norm = names
            x = self.norm(x + self.linear(self.attend(x, inputs), mixing), first_norm)
            x = self.norm(x + self.linear(gelu(self.linear(x, widening)), narrowing), second_norm)
        return x


class MPNet(DistilBert):
    """Only for passages of up to 12 tokens: beyond that, distances share their biases in another way."""

    MODEL, PREFIX, LAYER = "sentence-transformers/all-mpnet-base-v2", "", "encoder.layer"
    ATTENTION = (*(f"attention.attn.{part}" for part in "qkvo"), "attention.LayerNorm")
    FEEDING = "intermediate.dense", "output.dense", "output.LayerNorm"
    FIRST_PLACE, MOST_TOKENS = 2, 12

    def attention_bias(self, length: int) -> np.ndarray:
        ahead = np.arange(length) - np.arange(length)[:, None]
        buckets = 16 * (ahead > 0) + np.minimum(np.abs(ahead), 8)
        return self.weight("encoder.relative_attention_bias.weight")[buckets].transpose(2, 0, 1)
