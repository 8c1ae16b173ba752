from types import ModuleType

# Each has the functions of medoid.kernels.reference, with the same signatures and the same results.
vnni: ModuleType
avx2: ModuleType
portable: ModuleType

def supported() -> list[str]: ...
def use_amx(is_wanted: bool) -> None: ...
def pair_words(is_wanted: bool, /) -> bool: ...
