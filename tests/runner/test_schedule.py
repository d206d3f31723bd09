"""Plays whole runs through the queue, with no process and no clock."""

import random
import unittest

from job import Cost, Job, Kind
from schedule import Schedule


class Plays(unittest.TestCase):
    def test_every_job_runs_once_after_its_needs_and_heavy_ones_share_with_no_timed_job(self):
        for cores in 1, 2, 8, 15, 16, 32:
            for most_at_once in None, 2:
                with self.subTest(cores=cores, most_at_once=most_at_once):
                    self.play(cores, most_at_once, random.Random(cores))

    def play(self, cores, most_at_once, draw):
        kinds = [Kind.HEAVY] * 5 + [Kind.TIMED] * 60 + [Kind.PURE] * 30
        jobs = [Job(name, [], Kind.BUILD) for name in "ab"]
        jobs += [Job(str(at), [], kind, [draw.choice("ab")]) for at, kind in enumerate(kinds)]
        costs = {it.name: Cost(draw.randint(1, 30), draw.randint(1, 60)) for it in jobs}
        schedule, ran, now = Schedule(range(cores), costs, most_at_once), [], 0
        schedule.add(jobs)
        while schedule.waiting or schedule.running:
            busy = dict.fromkeys(range(cores), draw.random())
            for job, _ in schedule.starts(now, busy, is_crowded=draw.random() < 0.1):
                self.assertLessEqual(set(job.needs), schedule.passed)
                ran.append(job)
            self.assertTrue(schedule.running, "jobs wait on an idle machine")
            self.assertLessEqual(
                len(schedule.running) - schedule.count(Kind.BUILD), most_at_once or len(jobs)
            )
            placed = {job: it.cores for job, it in schedule.running.items() if job.kind != Kind.PURE}
            for heavy in (it for it in placed if it.kind == Kind.HEAVY):
                self.assertGreaterEqual(len(placed[heavy]), min(cores, 8))
                self.assertFalse([it for it in placed if it != heavy and placed[it] & placed[heavy]])
            now += 1
            for job, started in list(schedule.running.items()):
                if now >= started.at + costs[job.name].wall:
                    schedule.end(job, has_passed=True)
        self.assertCountEqual(ran, jobs)
