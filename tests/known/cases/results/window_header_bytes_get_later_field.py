"""A window starts from an exact copy of the long run's arrays. Its movie's header is a line of text with the first frame's peak, given
to `append`. After one stop the file must be an unbroken run's (I6). Control: no stop."""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error(), open_run("long", 60, compress="off") as long:
    wave = Wave(long)
    for window in range(max(long.begin(**wave.solver()) - 1, 0) // 30, 2):
        with open_run(f"window{window}", 30, compress="off") as short:
            part = Wave(short)
            part.u[...], part.v[...] = wave.u, wave.v
            movie = sbx.Stream(short, "movie")
            movie.append(movie.HEADER, f"peak {comm.allreduce(np.abs(part.u).max(), MPI.MAX):.4e}\\n")
            short.begin(**part.solver())
            turns = sbx.Turns(long, short)
            while turns.next() and short.step():
                long.step()
                movie.append_field(short.steps_done(), part.u, GRID, box)
                if "stop" in words and long.steps_done() == 35: stop()
            short.end_here()
            short.finish()
    long.finish()
'''
whole, job = Job("whole", PROGRAM), Job("stopped", PROGRAM)
assert whole.start() == 0 and (control or job.start("stop") == 75) and job.start() == 0
right, found = ((each.folder / "out/window1/movie").read_bytes() for each in (whole, job))
verdict(right == found, f"exit code 0, and the header is {found[:15]} for {right[:15]}")
