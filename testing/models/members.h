/* Shared by the models. N, the number of authority nodes, is 3, 4 or 5. */
#define MAJORITY (N / 2 + 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) ((set) & BIT(i))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* One option of a do loop for each node, or for each pair of nodes. */
#if N == 3
#define EACH(step) step(0) step(1) step(2)
#define WITH_EACH(step, i) step(i, 0) step(i, 1) step(i, 2)
#define PAIRS(step) WITH_EACH(step, 0) WITH_EACH(step, 1) WITH_EACH(step, 2)
#elif N == 4
#define EACH(step) step(0) step(1) step(2) step(3)
#define WITH_EACH(step, i) step(i, 0) step(i, 1) step(i, 2) step(i, 3)
#define PAIRS(step) WITH_EACH(step, 0) WITH_EACH(step, 1) WITH_EACH(step, 2) WITH_EACH(step, 3)
#else
#define EACH(step) step(0) step(1) step(2) step(3) step(4)
#define WITH_EACH(step, i) step(i, 0) step(i, 1) step(i, 2) step(i, 3) step(i, 4)
#define PAIRS(step) WITH_EACH(step, 0) WITH_EACH(step, 1) WITH_EACH(step, 2) WITH_EACH(step, 3) WITH_EACH(step, 4)
#endif
