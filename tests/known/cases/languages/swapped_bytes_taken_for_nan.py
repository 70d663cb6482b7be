"""A program streams big-endian frames, as for legacy VTK, by NumPy's `byteswap`. All its values are
finite, so it must end with 0, as in 0.5. With `control`, it makes the same bytes by
`astype(">f4")`."""
from _job import CONTROL, build, end, run
from _strings import HEAD

FRAME = 'u.astype(">f4")' if CONTROL else 'u.astype("f4").byteswap()'
program = build(HEAD + f"""
    movie = sbx.Stream(run, "movie")
    run.solve(advance=advance, energy=energy,
              after_step=lambda n: movie.append_field(n, {FRAME}, grid, box))
""", "py")
code, _ = run(program, 2, "off")
end(code == 0, f"exit {code}")
