"""Options whose patterns the shell has made into several words."""

import click

_ONE_PATH = (
    "--ids",
    "--given",
    "--exclude",
    "--candidates-ids",
    "--represent-ids",
    "--metadata",
    "--against",
    "--represent-from",
    "--avoid-from",
    "--given-from",
)


class TakesPaths(click.Command):
    """With `--from`, each bare word is one more path, in the order of the command line."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        options = [each for each in self.params if isinstance(each, click.Option) and not each.is_flag]
        with_values = {name for option in options for name in option.opts}
        spread: list[str] = []
        words, last, stray, has_paths = iter(args), "", None, False
        for word in words:
            if word == "--":
                spread += [f"--from={path}" for path in words]
            elif word.startswith("-") and word != "-":
                last = word.partition("=")[0]
                has_paths |= last == "--from"
                value = next(words, None) if word in with_values else None
                spread += [word] if value is None else [word, value]
            else:
                stray = stray or (last in _ONE_PATH and (last, word))
                spread.append(f"--from={word}")
        if has_paths and stray:
            raise click.UsageError(
                f"{stray[1]!r} follows {stray[0]}, which takes one path, so it could be meant for that or "
                "for --from. Put a pattern in quotes, or each path after its own option"
            )
        return super().parse_args(ctx, spread if has_paths else args)
