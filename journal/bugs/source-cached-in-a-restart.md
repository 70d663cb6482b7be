# A source kept a local copy from a restart

**How it showed.** By reading the order of a restart's test steps, and then in `moved_restart_test`. An `advance` transposes its source's pattern when that first fires, and keeps it.
The launcher restarted it on other boxes before that step. The restart was accepted, and the solver went on with a wrong pattern.

**Cause.** A restart with no local signature found each source's place by a local step, and fired the sources in a real one only afterwards. Sources that are yet to fire may differ from the store's, so nothing objected.

**Fix.** The real step with all sources comes first. It was taken anyway, so this costs nothing.
