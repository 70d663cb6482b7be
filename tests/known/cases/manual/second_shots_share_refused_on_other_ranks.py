"""Each shot has Bytes of its own, as bytes.md describes: a generator seeded by the rank, with
per_rank `own`, or a sum that begins with the rank's term of step 0, with per_rank `sum`. Each shot
has a fingerprint.

The job is stopped in its second shot. It must resume on fewer ranks (`own`), or on more (`sum`).
Control: each shot gives its Bytes another name.
"""
from _job import CONTROL, build, end, start

program = build(r'''
void program() {
  for (const std::string shot : {"shot1", "shot2"}) {
    sbx::Run run(MPI_COMM_WORLD, {.steps = 50, .checkpoint = {.folder = shot,
            .fingerprint = shot}});
    Wave wave(run);
    std::ranges::copy(wave.shape, wave.u.begin());
    double value = get("OWN") ? 1234 + rank : 0;
    const auto work = [&](Int) {
      if (get("OWN")) return void(value = std::fmod(75 * value + 74, 65537));
      for (const double u : wave.u) value += u * u;
    };
    work(0);
    const auto bytes = std::as_bytes(std::span(&value, 1));
    run.protect(sbx::Bytes{.name = get("NAMED") ? shot : "value",
                           .save = [&] { return std::vector(bytes.begin(), bytes.end()); },
                           .load = [&](auto saved) { std::memcpy(&value, saved.data(),
                                   sizeof value); },
                           .per_rank = get("OWN") ? sbx::PerRank::own : sbx::PerRank::sum});
    run.solve(wave.solver([&](Int n) {
      work(n);
      if (shot == "shot2" && n == get("STOP")) raise(SIGTERM);
    }));
    get("OWN") ? tell(wave.u) : tell(Values{std::sqrt(value)});
  }
}''')
codes, is_right = {}, True
for kind, before, after in ("own", (0, 1, 2), (0, 1)), ("sum", (0, 1), (0, 1, 2)):
    settings = {"OWN": int(kind == "own"), "NAMED": int(CONTROL), "SBX_INDEPENDENT_RUNS": 1}
    _, right = start(program, "unbroken_" + kind, after, **settings)
    assert start(program, kind, before, STOP=10, **settings)[0] == 75
    codes[kind], told = start(program, kind, after, **settings)
    is_right &= codes[kind] == 0 and abs(told[1] / right[1] - 1) < 1e-2
end(is_right, f"the resumes give {codes}")
