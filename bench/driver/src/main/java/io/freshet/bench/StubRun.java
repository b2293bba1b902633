package io.freshet.bench;

import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.Run;
import io.freshet.bench.drive.Supervisor;
import io.freshet.bench.drive.Writers;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.traffic.Commits;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.bench.wire.Stub;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** One driver's commits against a {@link Stub} in the same process. They are made, sent, timed and recorded as for a cluster. */
public final class StubRun {
    private static final int RATE_PER_STUB_LOOP = 20_000;

    private StubRun() {}

    public static Report run(Load load, Duration warmUp, Duration length, Path scratch) throws IOException {
        List<String> sources = load.workload().sourceNames();
        History history = new History(scratch);
        Meters meters =
                new Meters(Frontier.of(sources.stream().collect(Collectors.toMap(name -> name, _ -> 0L))), load.rate());
        Run run = new Run(new Supervisor(), meters, new Findings(), history, load.copy(), false);
        Commits traffic = Commits.on(load.generate());
        try (Stub stub = new Stub(Math.ceilDiv(load.rate(), RATE_PER_STUB_LOOP));
                Writers writers = new Writers(
                        run, traffic, new Gateways(List.of(stub.endpoint()), Map.of()), load.rate(), load.pipeline())) {
            writers.start(new SplittableRandom(load.seed()));
            record(run, history, warmUp);
            meters.window().open();
            record(run, history, length);
            meters.window().close();
            writers.finish();
            history.flush();
            for (String source : sources) {
                long acknowledged =
                        meters.acks(source).highest() - meters.acks(source).gaps();
                if (acknowledged != stub.head(source)) {
                    run.findings()
                            .wrong("the stub took %d commits for %s, and the driver has %d"
                                    .formatted(stub.head(source), source, acknowledged));
                }
            }
        }
        return Report.ofStub(load, run);
    }

    private static void record(Run run, History history, Duration length) {
        long end = Clock.now() + length.toNanos();
        while (Clock.now() < end) {
            run.supervisor().sleep(Duration.ofNanos(Math.min(Clock.SECOND, end - Clock.now())));
            history.flushSome();
        }
    }
}
