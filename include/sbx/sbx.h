/* The C interface of sbx: compressed all-to-all exchanges and checkpoints under one error budget.
 *
 *     sbx_options options = sbx_default_options();
 *     options.steps = 50000;
 *     options.checkpoint_folder = "out";
 *     sbx_run_create(MPI_COMM_WORLD, &options, &run);
 *     sbx_plan_transpose(run, SBX_FLOAT32, rows_box, columns_box, 0, &to_columns);
 *     sbx_protect_field(run, &field);
 *     sbx_solve(run, &(sbx_solver){.advance = advance, .energy = energy});
 *     sbx_run_destroy(run);
 *
 * Every call is collective over the run's communicator unless it says otherwise. Arrays are in C
 * order. Counts, offsets and boxes count elements, and a complex number is one element. Strings
 * and descriptions are copied, but the memory that a run protects must outlive it. */
#ifndef SBX_SBX_H
#define SBX_SBX_H

#include <mpi.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* Of the library that is loaded, such as "0.3.0". Not collective. */
const char* sbx_version(void);

/* ---- Errors ---- */

/* End the program with the status as its exit code: `sbx node` and `sbx supervise` act on it. */
typedef enum sbx_status {
  SBX_OK = 0,
  SBX_BAD_INPUT = 64,    /* Wrong arguments, files or store. Never retried. */
  SBX_PROMISE_LOST = 65, /* The run may be outside its tolerance. Never retried. */
  SBX_FENCED = 66,       /* Another job took the store over. Never retried. */
  SBX_HALTED = 70,       /* A damaged block, a lost peer, failing disks. A restart may cure it. */
  SBX_RUN_AGAIN = 75     /* Stopped on request, or a second pass is due. Give the command again. */
} sbx_status;

/* The cause of this thread's last failure. Not collective. */
const char* sbx_error_message(void);

/* Returns if `status` is SBX_OK. Otherwise prints the cause and ends the job with that code. */
void sbx_check(sbx_status status);

/* ---- The job ---- */

typedef enum sbx_teams {
  SBX_TEAMS_UNKNOWN,
  SBX_TEAMS_INDEPENDENT /* Declares that runs with no rank in common are not coupled. */
} sbx_teams;

/* Call it once, after MPI_Init, on all the job's ranks, if runs go side by side. */
sbx_status sbx_join_job(MPI_Comm all, sbx_teams teams);
/* Mends the copies and archives of the runs in SBX_STORE. Collective, with no run open. */
sbx_status sbx_tend_stores(MPI_Comm comm);
/* A run that was saved in folders/NAME with no archive belongs in archives/NAME. Collective. */
sbx_status sbx_assign_archives(MPI_Comm comm, const char* folders, const char* archives);

/* ---- The run ---- */

typedef struct sbx_run sbx_run;

typedef enum sbx_compress {
  SBX_COMPRESS_AUTO,     /* Between machines, where that is faster than raw. */
  SBX_COMPRESS_ALWAYS,   /* Every block between ranks. Two such runs give identical bits. */
  SBX_COMPRESS_LOSSLESS, /* Bit-exact, checkpoints included. */
  SBX_COMPRESS_OFF,      /* Raw, checkpoints included. */
  SBX_COMPRESS_ROUND_OFF /* Operators keep twice their round-off. No bound on the run. */
} sbx_compress;

/* The same on every rank, except for `memory_bytes`. Start from `sbx_default_options()`. */
typedef struct sbx_options {
  double tolerance; /* The whole run's error in the energy norm, against the peak energy. */
  int64_t steps;    /* The error budget is spread over this many steps. */
  double round_off; /* The least that a step's rounding is taken to add, in units of the type's. */
  double noise_share; /* Of the error energy that exchanges may add. */
  sbx_compress compress;
  double block_bound;   /* A cap on each exchanged real's absolute error. Negative: none. */
  double time_budget_s; /* Encoding time for one exchange. Negative: as in sbx::Options. */
  int64_t memory_bytes; /* What this rank may spend. Negative: as in sbx::Options. */

  const char* checkpoint_folder;      /* NULL, with no SBX_STORE set: nothing is stored. */
  const char* checkpoint_fingerprint; /* Names the problem. Another problem's store is refused. */
  const char* checkpoint_archive;     /* A folder on a shared file system, or NULL. */
  double checkpoint_every_s;          /* 0: not by the clock. */
  int64_t checkpoint_every_steps;     /* 0: not by the step. */
  double checkpoint_tolerance;        /* The most that one restart may add, in the energy norm. */
  int checkpoint_copies;              /* Machines that hold each piece. */
  double wall_time_limit_s;           /* Save and stop with SBX_RUN_AGAIN by then. 0: never. */

  FILE* progress; /* Where rank 0 prints the progress line. Default: stderr. NULL: nowhere. */
  /* The tolerance follows a fading energy down to so many dB. Negative: 60, or 80 in float64. */
  double fading_db;
  /* Declares that every step is the same and gives no error energy. It skips the sweep of the
   * steps, and the verdict. */
  int validated;
} sbx_options;

sbx_options sbx_default_options(void);

sbx_status sbx_run_create(MPI_Comm comm, const sbx_options* options, sbx_run** run);

/* For a nonlinear solver, which is otherwise exact. In place of `tolerance`, each exchanged block's
 * rms error is at most this share of its own rms, and THE WHOLE RUN HAS NO BOUND. */
sbx_status sbx_run_create_with_block_tolerance(MPI_Comm comm, const sbx_options* options,
                                               double block_tolerance, sbx_run** run);

/* Frees the run and its plans. Call it before MPI_Finalize. NULL is allowed. Right after a
 * call has failed, it does not wait for other ranks or for a save under way. */
void sbx_run_destroy(sbx_run* run);

/* ---- Plans ----
 * A plan is a repeated exchange, with a history for each of its uses in a step. It belongs to its
 * run. Give 0 for `sensitivity`: sbx measures it, and a plan is exact until then. */

typedef struct sbx_plan sbx_plan;

typedef enum sbx_type {
  SBX_FLOAT32,
  SBX_FLOAT64,
  SBX_COMPLEX64, /* Two floats. */
  SBX_COMPLEX128 /* Two doubles. */
} sbx_type;

/* A part of a grid or of an array. It may be empty. Give unused leading axes an extent of 1. */
typedef struct sbx_box {
  int64_t origin[3];
  int64_t extent[3];
} sbx_box;

/* Turns each rank's dense box `from` of the global grid into its dense box `to`. */
sbx_status sbx_plan_transpose(sbx_run* run, sbx_type type, sbx_box from, sbx_box to,
                              double sensitivity, sbx_plan** plan);

/* The exchange of MPI_Alltoallv on `comm`, which is the run's communicator or a part of it, such
 * as this rank's row of a process grid. The other plans know their shape, and compress better. */
sbx_status sbx_plan_alltoallv(sbx_run* run, sbx_type type, MPI_Comm comm, const int* send_counts,
                              const int* send_offsets, const int* receive_counts,
                              const int* receive_offsets, double sensitivity, sbx_plan** plan);

/* The exchange of MPI_Alltoallw with subarray types. Part `send[r]` of the local array of
 * `from_shape` goes to rank r of `comm`, and that rank's block lands in part `receive[r]` of the
 * local array of `to_shape`. Both ends must give a block the same extent. */
sbx_status sbx_plan_subarrays(sbx_run* run, sbx_type type, MPI_Comm comm,
                              const int64_t from_shape[3], const sbx_box* send,
                              const int64_t to_shape[3], const sbx_box* receive, double sensitivity,
                              sbx_plan** plan);

/* The exchange that takes the data of `out` back. The communicator of `out` must still exist. */
sbx_status sbx_plan_reverse(sbx_run* run, sbx_plan* out, double sensitivity, sbx_plan** back);

/* Says that `back` returns the blocks of `out` in each step, after a periodic convolution along
 * `axis`: `y[i] = sum(taps[(i - j) mod n] * x[j])`. The noise of `out` then does least harm. */
sbx_status sbx_pair(sbx_run* run, sbx_plan* out, sbx_plan* back, int axis, const double taps[],
                    int64_t n);

/* Returns once `to` is complete and `from` may be changed. The two must not overlap. */
sbx_status sbx_exchange(sbx_plan* plan, const void* from, void* to);

/* The same in two halves. Between them, compute and call `sbx_progress` now and then. */
sbx_status sbx_exchange_start(sbx_plan* plan, const void* from, void* to);
sbx_status sbx_exchange_finish(sbx_plan* plan);

/* Moves exchanges and saves along. Cheap, and not collective. */
sbx_status sbx_progress(sbx_run* run);

/* The same, during long work outside the steps, which the launcher would take for a stall. Never
 * call it while waiting for another rank. */
sbx_status sbx_still_working(sbx_run* run);

/* ---- Checkpoints ----
 * Protect the whole state before `sbx_solve` or `sbx_next`. */

typedef enum sbx_norm {
  SBX_NORM_LOSSLESS,
  SBX_NORM_ABSOLUTE, /* Each real is within `bound`. */
  SBX_NORM_RELATIVE, /* Each real is within `bound` times its own size. */
  SBX_NORM_L2,       /* The error's L2 norm is within `bound` times the array's. */
  SBX_NORM_GRADIENT, /* The same for the L2 norm of the gradient. Real fields only. */
  SBX_NORM_ENERGY,   /* `sum(weight * |error|^2)` is paid from the run's budget. */
  SBX_NORM_AUTOMATIC /* The same with no weights, which sbx measures. */
} sbx_norm;

/* An array that is dense over this rank's `box` of `grid`. Members left at zero mean lossless. */
typedef struct sbx_field {
  const char* name;
  sbx_type type;
  void* values;
  int64_t grid[3];
  sbx_box box;
  sbx_norm norm;
  double bound;
  int preserve_sum;     /* Real fields only. */
  const void* weights;  /* For SBX_NORM_ENERGY: reals of the field's precision. Copied. */
  int64_t weight_count; /* One for each real of `values`, or one for all. */
  /* For a solver that swaps or rotates its buffers: the address of its pointer to `values`. The
   * array is then whatever that points to between two steps. */
  const void* follow;
} sbx_field;

sbx_status sbx_protect_field(sbx_run* run, const sbx_field* field);

/* Two time levels of a leapfrog wave solver, in a real type. They are compressed together, so that
 * a restart injects no energy. sbx/state.hpp defines that energy. */
typedef struct sbx_wave_pair {
  const char* name;
  sbx_type type;
  void* u;
  void* u_previous;
  const void* c2_dt2; /* `(c * dt)^2` at each node of `box`. */
  int64_t grid[3];
  sbx_box box;
  double spacing_m[3];
  double dt_s;
  const void* follow_u; /* See `sbx_field`. */
  const void* follow_u_previous;
} sbx_wave_pair;

sbx_status sbx_protect_wave_pair(sbx_run* run, const sbx_wave_pair* pair);

/* The ghost cells, or any other padding, before and after a box along each axis. A step must fill
 * those that change before it reads them. */
typedef struct sbx_halo {
  int64_t before[3];
  int64_t after[3];
} sbx_halo;

/* For arrays that begin at their first ghost cell. `weights` and `c2_dt2` have no halo. */
sbx_status sbx_protect_field_with_halo(sbx_run* run, const sbx_field* field, sbx_halo halo);
sbx_status sbx_protect_wave_pair_with_halo(sbx_run* run, const sbx_wave_pair* pair, sbx_halo halo);

/* A result on the grid that the program sums between the steps, such as an image or a gradient. No
 * step may read or change it. It is stored losslessly, and resumes on any ranks and boxes. */
typedef struct sbx_image {
  const char* name;
  sbx_type type;
  void* values; /* Dense over `box`. It must stay in its place. */
  int64_t grid[3];
  sbx_box box;
  int in_space; /* See `sbx_set_in_space`. */
} sbx_image;

sbx_status sbx_protect_image(sbx_run* run, const sbx_image* image);

/* Memory of this rank's own, such as a random generator, stored losslessly. It belongs to no grid,
 * so a restart on other ranks or boxes needs `sbx_set_per_rank`. */
sbx_status sbx_protect_memory(sbx_run* run, const char* name, void* data, size_t size);

typedef enum sbx_per_rank {
  SBX_PER_RANK_UNDECLARED,
  SBX_PER_RANK_COPY,  /* The same value on all ranks. It resumes on any. */
  SBX_PER_RANK_SHARE, /* The rank's own, with no tie to its box. It resumes on no fewer ranks. */
  /* On more ranks, a share that begins with other bytes there must be one of these two. */
  SBX_PER_RANK_SUM, /* A term of a sum. A new rank gets zeros. */
  SBX_PER_RANK_OWN  /* Such as a random generator. A new rank keeps what it began with. */
} sbx_per_rank;

/* Says what each rank holds in the memory which has been protected under this name. */
sbx_status sbx_set_per_rank(sbx_run* run, const char* name, sbx_per_rank per_rank);

/* Says that the memory which has been protected under this name is a log or a clock. It is saved
 * and loaded, and never compared. It declares that no step or result depends on it. */
sbx_status sbx_set_note(sbx_run* run, const char* name);

/* Declares that the field which has been protected under this name is dense over its box, though
 * it has the size of an FFT's spectrum. */
sbx_status sbx_set_in_space(sbx_run* run, const char* name);

/* Stores a result that never changes, such as a snapshot, losslessly and in the background. It
 * belongs to every later checkpoint, and the same name again replaces it. Call it between
 * steps. The values may be changed as soon as it returns. */
sbx_status sbx_keep(sbx_run* run, const sbx_field* field);

/* Fills `values` from what was kept under the field's name, on any number of ranks. */
sbx_status sbx_recall(sbx_run* run, const sbx_field* field);

/* The same two for an array with ghost cells, which they leave alone. */
sbx_status sbx_keep_with_halo(sbx_run* run, const sbx_field* field, sbx_halo halo);
sbx_status sbx_recall_with_halo(sbx_run* run, const sbx_field* field, sbx_halo halo);

/* ---- Solving ----
 * All ranks are called back together. A function that fails returns the status of the sbx call that
 * failed, or SBX_BAD_INPUT or SBX_HALTED of its own. */

typedef sbx_status (*sbx_step_function)(void* context, int64_t steps_done);
typedef sbx_status (*sbx_energy_function)(void* context, double* share);

/* The results that every step adds to. sbx keeps them, checkpoints them and holds them to the
 * tolerance. A rank with no receiver may leave all this at zero. */
typedef struct sbx_traces {
  const int64_t* receivers; /* This rank's, by their numbers among all, from 0. */
  int64_t count;
  /* Writes what each reads from the protected arrays. It must be linear in them. */
  sbx_status (*sample)(void* context, double* samples);
} sbx_traces;

/* Give `energy`, and either `advance` with its `sources`, or `step`. They and `sample` are also
 * called on test states, so they must depend on nothing but the protected arrays and their
 * arguments, and record nothing. The rest may be left at zero. */
typedef struct sbx_solver {
  /* In place of `advance`, for a step that needs its number, from 0 to `last_step - 1`. To show
   * that every step treats the state alike, sbx first calls each one once with no exchange. */
  sbx_step_function step;
  /* This rank's share of the energy of whatever the protected arrays hold: a quadratic form. */
  sbx_energy_function energy;
  void* context;
  sbx_traces traces;
  /* For output: after each real step, before its checkpoint. */
  sbx_step_function after_step;
  /* Once the state is restored, and again with 0 if the steps are given up for a second pass. */
  sbx_step_function before_steps;
  int64_t last_step; /* 0: the options' `steps`. */
  /* For a solver whose step yields the energy, or the sources' work less the losses since the last
   * report. It follows each step during which `sbx_wants_energy` held. `net_input` may be left. */
  sbx_status (*report)(void* context, double* energy, double* net_input);
  /* Takes the protected arrays one step on, through the plans, with sources of these amplitudes. */
  sbx_status (*advance)(void* context, const double* amplitudes);
  /* Writes the `source_count` amplitudes of the step after `steps_done`, the same on every rank. */
  sbx_status (*sources)(void* context, int64_t steps_done, double* amplitudes);
  int64_t source_count;
  /* For a result other than the traces that every step adds to. It follows each pass, and gives the
   * most that the error's energy may be, summed over the steps. A pass with more is taken again. */
  sbx_energy_function bearable;
} sbx_solver;

/* Declares `size` bytes that the step reads and that nobody changes during the run, such as the
 * model. A loop with a body is exact until it has declared its inputs. Call it before `sbx_solve`
 * or `sbx_next`. The memory must outlive the run. */
sbx_status sbx_input(sbx_run* run, const char* name, const void* data, size_t size);

/* The same for an input whose pointer may be set anew: `follow` is the address of that pointer. */
sbx_status sbx_follow_input(sbx_run* run, const char* name, const void* follow, size_t size);

/* Declares that the step reads no memory that a body could change. */
sbx_status sbx_no_inputs(sbx_run* run);

/* Declares that the protected items are the whole state. sbx then calls the step only for real
 * steps, in order, and needs no energy. The run is exact, but for a block tolerance. If it saves,
 * it needs declared inputs or a fingerprint. */
sbx_status sbx_no_test_steps(sbx_run* run);

/* The run will keep no array, series or stream, and is refused if it tries. An exact run
 * with checkpoints off then takes no test steps. */
sbx_status sbx_no_results(sbx_run* run);

/* Declares that the body uses nothing of other runs, but for the frames and kept arrays that it
 * reads while this run is open. The run then keeps its results when an earlier one changes. */
sbx_status sbx_independent(sbx_run* run);

/* Declares that the program fills a ghost cell before it reads it, also in its output and after
 * its loop. The run then resumes on other boxes, and sbx may set stale ghosts to NaN. */
sbx_status sbx_no_stale_ghosts(sbx_run* run);

/* Declares NaN as your marker in the image, kept array or series of this name, or in "traces". */
sbx_status sbx_allow_nan(sbx_run* run, const char* name);

/* Where and when a run's results lie, for `sbx export`. Any member may be 0. Lengths are in metres,
 * and z is the depth. */
typedef struct sbx_geometry {
  int64_t grid[3]; /* The arrays with this grid get coordinates. These three follow their axes. */
  double spacing_m[3];
  double origin_m[3];
  const char* axes; /* The names of those axes. Default: "xyz". */
  double dt_s;
  const double* receivers_m; /* The x, y and z of each receiver in turn, by its number. */
  int64_t receiver_count;
  const double* source_m; /* Its x, y and z. */
} sbx_geometry;

/* Call it on every rank, before `sbx_solve` or `sbx_next`. Only rank 0's values count. */
sbx_status sbx_describe(sbx_run* run, const sbx_geometry* geometry);

/* `after_step`, or the output task, comes only once the steps done are a multiple of `every`,
 * unless that is 0, or one of the `count` in `at`. Call it before `sbx_solve` or
 * `sbx_next`. */
sbx_status sbx_output_steps(sbx_run* run, int64_t every, const int64_t at[], int64_t count);

/* Takes the solver to its last step: restores, checks the solver, steps, saves, judges the run and
 * finishes. The protected arrays must hold the state at step 0, also in a run that resumes. */
sbx_status sbx_solve(sbx_run* run, const sbx_solver* solver);

/* Not collective. In `after_step` or an output task it is refused: use the number given there. */
int64_t sbx_steps_done(const sbx_run* run);

typedef enum sbx_ending {
  SBX_FOR_GOOD, /* Later starts take no more steps, until the last step is raised. */
  SBX_FOR_NOW   /* The next start goes on. */
} sbx_ending;

/* For `after_step` or an output task: the loop ends after this step. */
sbx_status sbx_end_here(sbx_run* run, sbx_ending ending);

/* For the same places: saves this step, if the run saves at all, and waits for that. */
sbx_status sbx_save_next(sbx_run* run);

typedef struct sbx_trace_table {
  int64_t steps;
  int64_t receivers;
  const double* samples; /* [steps][receivers] on one rank, until the next such call. Else NULL. */
} sbx_trace_table;

/* Brings some receivers' traces to one rank. A negative count means all from the first on. */
sbx_status sbx_get_traces(sbx_run* run, int64_t first_receiver, int64_t receivers, int to_rank,
                          sbx_trace_table* table);

/* ---- The loop of tasks ----
 * `sbx_solve` for a program that keeps its own loop. Only `sbx_next` is collective.
 *
 *     while (sbx_check(sbx_next(run, &task, &n)), task != SBX_NO_TASK) {
 *       if (task == SBX_STEP) take_step(n);
 *       if (task == SBX_ENERGY) sbx_check(sbx_give_energy(run, my_share(), NULL));
 *       if (task == SBX_OUTPUT) write_output(n);
 *     } */

/* Each stands for a member of `sbx_solver`. All but output and start also come on test states. */
typedef enum sbx_task {
  SBX_NO_TASK,
  SBX_STEP,    /* Take the protected arrays one step on. */
  SBX_ENERGY,  /* Call `sbx_give_energy`. */
  SBX_OUTPUT,  /* `after_step`. */
  SBX_SOURCES, /* Call `sbx_give_sources`. */
  SBX_SAMPLE,  /* Call `sbx_give_samples`. */
  SBX_REPORT,  /* Call `sbx_give_energy` with what the last step has worked out. */
  SBX_START    /* `before_steps`. */
} sbx_task;

/* Which tasks a loop gets besides step and output. Start from `sbx_default_task_options()`. */
typedef struct sbx_task_options {
  int energy; /* Default: 1. Without it, only a block tolerance makes the loop lossy. */
  int report;
  int start;
  /* Unless it is negative, as by default, a step gets so many amplitudes in place of its number. */
  int64_t source_count;
  const int64_t* receivers; /* As in `sbx_traces`. */
  int64_t receiver_count;
  int64_t last_step; /* 0: the options' `steps`. */
} sbx_task_options;

sbx_task_options sbx_default_task_options(void);

/* Optional, before the first `sbx_next`. */
sbx_status sbx_plan_tasks(sbx_run* run, const sbx_task_options* options);

/* Says that the last task is done, and gives the next. The first call restores the run. It gives
 * SBX_NO_TASK once that has finished, or has failed. `number`, which may be NULL, gets the
 * `steps_done` of the task's callback, or -1 if that has none. */
sbx_status sbx_next(sbx_run* run, sbx_task* task, int64_t* number);

/* The task under way. */
sbx_task sbx_get_task(const sbx_run* run);

/* In a step. `count` is the `source_count`. */
sbx_status sbx_get_amplitudes(sbx_run* run, double amplitudes[], int64_t count);

/* This rank's shares. `net_input` is NULL, except perhaps in a report. */
sbx_status sbx_give_energy(sbx_run* run, double energy, const double* net_input);
sbx_status sbx_give_sources(sbx_run* run, const double amplitudes[], int64_t count);
sbx_status sbx_give_samples(sbx_run* run, const double samples[], int64_t count);

/* ---- During the steps ---- */

/* What the plan was given. Not collective. */
double sbx_sensitivity(const sbx_plan* plan);

/* A further cap on the run's error energy: see `Run::limit_error`. The same on every rank. */
sbx_status sbx_limit_error(sbx_run* run, double error_energy);

/* Whether the energy after the step under way is wanted. The same on every rank; not collective. */
int sbx_wants_energy(const sbx_run* run);

/* ---- Statistics ---- */

/* How the run was shown to be within its tolerance, after its last step. */
typedef enum sbx_tier {
  SBX_TIER_PENDING,  /* It has not been judged at its present step. */
  SBX_TIER_EXACT,    /* No bit was lost. */
  SBX_TIER_TRUSTED,  /* The option `validated` was set. */
  SBX_TIER_FADED,    /* The whole state is fainter than the error may be. */
  SBX_TIER_BALANCED, /* Exact steps change the energy only by the reported losses. */
  SBX_TIER_CODA,     /* The state faded when it was run on with no sources. */
  SBX_TIER_TWIN,     /* A step's noise gained no energy in more steps than the run has. */
  SBX_TIER_UNBOUNDED /* Steps were taken under a block tolerance, so the run has no bound. */
} sbx_tier;

/* Totals over all ranks and all restarts, a few steps old until the run has finished. */
typedef struct sbx_statistics {
  int64_t bytes_raw;       /* What the exchanges between machines would have sent raw. */
  int64_t bytes_sent;      /* What they sent. */
  double error_estimate;   /* In the energy norm, against the peak energy. */
  double budget_used;      /* From 0 to 1. */
  double checkpoint_ratio; /* Of the last checkpoint on the way, or else of the result. */
  int64_t checkpoints_saved;
  int64_t restarts;
  int64_t steps_given_up; /* For a second pass. */
  int guard_tripped;
  int checked;           /* Whether sbx has tested the solver, in this start or an earlier one. */
  int64_t lossy_uses;    /* The exchanges of a step that may now get noise. */
  int lossy_checkpoints; /* Whether a checkpoint may now draw on the budget. */
  double checks_s;       /* The time that this start has spent on tests. */
  sbx_tier verdict;
  int64_t verdict_steps; /* The extra steps that it took. */
  double verdict_s;
} sbx_statistics;

/* Not collective. */
sbx_statistics sbx_get_statistics(const sbx_run* run);

/* What keeps the run exact and what to do about it, or "". It lasts until this thread's next such
 * call. Not collective. */
const char* sbx_why_exact(const sbx_run* run);

/* The same for what would make the verdict cheaper. */
const char* sbx_verdict_advice(const sbx_run* run);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
