"""ResNet-18's forward pass in NumPy, which spares the benchmarks a deep-learning framework."""

import numpy as np
from huggingface_hub import hf_hub_download
from numpy.lib.stride_tricks import sliding_window_view
from safetensors.numpy import load_file

MODEL = "timm/resnet18.a1_in1k"
MEAN, STD = np.float32([0.485, 0.456, 0.406]), np.float32([0.229, 0.224, 0.225])
ZOOM = 2  # the network shrinks its input 32 times, so 28 pixels would be too few


def windows(x: np.ndarray, size: int, stride: int) -> np.ndarray:
    """(image, row, column, channel) to (image, row, column, size, size, channel), padded with zeros."""
    pad = size // 2
    x = np.pad(x, ((0, 0), (pad, pad), (pad, pad), (0, 0)))
    return np.moveaxis(sliding_window_view(x, (size, size), (1, 2))[:, ::stride, ::stride], 3, 5)


class ResNet18:
    def __init__(self) -> None:
        self.weights = load_file(hf_hub_download(MODEL, "model.safetensors"))

    def layer(self, x: np.ndarray, conv: str, norm: str, stride: int = 1) -> np.ndarray:
        """A convolution and its batch normalisation."""
        w, kernel = self.weights, self.weights[f"{conv}.weight"]
        x = np.tensordot(windows(x, kernel.shape[-1], stride), kernel.transpose(2, 3, 1, 0), 3)
        scale = w[f"{norm}.weight"] / np.sqrt(w[f"{norm}.running_var"] + 1e-5)
        return (x - w[f"{norm}.running_mean"]) * scale + w[f"{norm}.bias"]

    def block(self, x: np.ndarray, name: str) -> np.ndarray:
        shrinks = f"{name}.downsample.0.weight" in self.weights
        y = self.layer(x, f"{name}.conv1", f"{name}.bn1", 2 if shrinks else 1).clip(0)
        y = self.layer(y, f"{name}.conv2", f"{name}.bn2")
        if shrinks:
            x = self.layer(x, f"{name}.downsample.0", f"{name}.downsample.1", 2)
        return (x + y).clip(0)

    def embed(self, grey: np.ndarray) -> np.ndarray:
        """The 512 pooled features of each grey image with pixels in [0, 1]."""
        x = (grey.repeat(ZOOM, 1).repeat(ZOOM, 2)[..., None] - MEAN) / STD
        x = windows(self.layer(x, "conv1", "bn1", 2).clip(0), 3, 2).max((3, 4))
        for stage in range(1, 5):
            x = self.block(self.block(x, f"layer{stage}.0"), f"layer{stage}.1")
        return x.mean((1, 2))
