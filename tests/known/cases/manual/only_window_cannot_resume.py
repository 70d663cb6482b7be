"""The loop of windows from turns.md, where each window starts from an exact copy of the long run's
arrays.

The long run is one window long. A stopped job must resume, and a finished one must be extended by
a window. Control: the long run is two windows long.
"""
from _job import CONTROL, build, end, start

program = build(r'''
void program() {
  const Int kWindow = 40, windows = get("WINDOWS");
  sbx::Run run(MPI_COMM_WORLD, {.steps = windows * kWindow, .checkpoint = {.folder = "long"}});
  Wave wave(run);
  Values image(size);
  run.protect(sbx::Image<double>{"image", image, grid, box});
  const Int first = run.begin(wave.solver());
  for (Int k = std::max<Int>(first - 1, 0) / kWindow; k < windows; ++k) {
    sbx::Run window(MPI_COMM_WORLD, {.steps = kWindow,
            .checkpoint = {.folder = "w" + std::to_string(k)}});
    Wave copy(window);
    std::ranges::copy(wave.u, copy.u.begin());
    std::ranges::copy(wave.v, copy.v.begin());
    window.begin(copy.solver());
    sbx::Turns turns(run, window);
    while (turns.next() && window.step()) {
      run.step();
      for (Int i = 0; i < size; ++i) image[i] += wave.u[i] * copy.u[i];
      if (run.steps_done() == get("STOP")) raise(SIGTERM);
    }
    window.end_here();
    window.finish();
  }
  run.finish();
  tell(image);
}''')
windows = 2 if CONTROL else 1
right = [start(program, job, WINDOWS=count)[1]
         for job, count in (("finished", windows), ("longer", windows + 1))]
assert start(program, "stopped", WINDOWS=windows, STOP=5)[0] == 75
starts = start(program, "stopped", WINDOWS=windows), start(program, "finished", WINDOWS=windows + 1)
end(all(code == 0 and abs(told[0] / own[0] - 1) < 1e-2 for (code, told), own in zip(starts, right)),
    f"the resume and the extension give {[code for code, _ in starts]}")
