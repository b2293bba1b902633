package io.freshet.checker.client;

import io.freshet.checker.judge.Judge;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;

/** Where clients connect, and whom they report to. */
public record Context(Gateways gateways, Judge judge, Verdict verdict, Meter meter) {}
