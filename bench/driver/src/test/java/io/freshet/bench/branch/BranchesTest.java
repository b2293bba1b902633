package io.freshet.bench.branch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.bench.data.Copy;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Desk;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.Run;
import io.freshet.bench.drive.Supervisor;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.verify.Filter;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BranchesTest {
    @Test
    void onlyABranchWithThePasswordGetsItsShareAndTheCommits() throws Exception {
        int port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        FutureTask<Branches> joining = new FutureTask<>(
                () -> new Branches(new Branches.Plan(1, port), "right", new PrintWriter(Writer.nullWriter())));
        Thread.ofPlatform().daemon().start(joining);
        try (Line stranger = join(port, "wrong")) {
            assertThatThrownBy(stranger::receive).isInstanceOf(BenchException.class);
        }
        Run run = new Run(
                new Supervisor(), new Meters(Frontier.parse("orders:5"), 10), new Findings(), null, Copy.ALONE, false);
        List<List<Desk>> all = Stream.of("a", "b", "c")
                .map(view -> List.of(new Desk(view, new Filter("id", "1"))))
                .toList();
        Gateways gateways = new Gateways(List.of(new Endpoint("g", 1, "d", "u", "right")), Map.of());
        try (Line line = join(port, "right");
                Branches branches = joining.get()) {
            assertThat(branches.deal(all, run, 10, gateways, List.of(), new SplittableRandom(1)))
                    .containsExactly(all.get(0));
            assertThat(((Note.Brief) line.receive()).audiences()).containsExactly(all.get(1), all.get(2));

            run.meters().acks("orders").record(6, 77);
            line.send(new Note.Subscribed());
            branches.awaitSubscribed(run);
            assertThat(((Note.Acknowledged) line.receive()).commits().get("orders"))
                    .containsExactly(6, 77);
        }
    }

    @Test
    void eachAcknowledgementIsFoundOnceInWhateverOrderItCame() {
        Acks acks = new Acks(10, 100);
        AckScan scan = new AckScan(acks);
        acks.record(13, 1);
        acks.record(11, 2);
        assertThat(scan.next()).containsExactly(11, 2, 13, 1);
        assertThat(scan.next()).isEmpty();
        acks.record(12, 3);
        assertThat(scan.next()).containsExactly(12, 3);
    }

    @Test
    void aDriversTimeIsNeverTakenForLaterThanItWas() {
        SplittableRandom random = new SplittableRandom(1);
        long ahead = -5_000_000;
        FarClock clock = new FarClock();
        for (long sent = 0; sent < 100_000; sent += 1000) {
            long trip = sent % 10_000 == 0 ? 10 : random.nextLong(10, 5000);
            clock.tripTook(sent, sent + trip + ahead);
            assertThat(clock.here(sent + ahead)).isEqualTo(sent - 10);
        }
    }

    private static Line join(int port, String password) throws IOException {
        Line line = new Line(Branch.connect("127.0.0.1", port));
        line.send(new Note.Proof(Line.digest(((Note.Challenge) line.greeting()).nonce(), password)));
        return line;
    }
}
