"""Times are microseconds. A call was sent at t0, and had its answer at t1."""

import bisect

INF = 1 << 62


class Before:
    """Of (end, value, tag) items: the largest value among those that ended before a time."""

    def __init__(self, items):
        items = sorted(items, key=lambda i: i[0])
        self.ends, self.best = [i[0] for i in items], []
        for i in items:
            self.best.append(i[1:] if not self.best or i[1] > self.best[-1][0] else self.best[-1])

    def __call__(self, t):
        i = bisect.bisect_left(self.ends, t)
        return self.best[i - 1] if i else (-1, None)
