package io.freshet.bench;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Gateways;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;

/** Runs Lumen for as long as the process lives, and prints a line of figures every second. */
public final class Demo {
    /** The invitation is printed again this often, so that it is always on the screen. */
    private static final int LINES_PER_SCREEN = 15;

    private Demo() {}

    /** Returns only by throwing. The invitation tells the user how to connect. */
    public static void run(Gateways gateways, Load load, String invitation, PrintWriter out) throws SQLException {
        try (Lumen lumen = Lumen.prepare(gateways, load, null, out)) {
            lumen.start(new SplittableRandom(load.seed()), Duration.ZERO, out);
            lumen.run().meters().tick();
            for (long line = 0; lumen.run().findings().wrongCount() == 0; line++) {
                if (line % LINES_PER_SCREEN == 0) {
                    out.println(invitation);
                }
                lumen.run().supervisor().sleep(Duration.ofSeconds(1));
                out.println(lumen.run().meters().tick().line());
            }
            throw new BenchException(
                    "wrong answer: " + lumen.run().findings().examples().getFirst());
        }
    }
}
