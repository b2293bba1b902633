package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.data.Batch;
import io.freshet.bench.drive.BigStatement;
import io.freshet.bench.scenario.BigPlan;
import io.freshet.bench.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The benchmark's big statements. */
final class BigOptions {
    private static final int USUAL_ROWS = 1_000_000;

    /** Most of the way through a statement, at the pace of a source on 32 cores. */
    private static final long USUAL_NANOS_A_ROW = 3500;

    @Option(
            names = "--big",
            split = ",",
            paramLabel = "STATEMENT",
            description = "Play the scenario big with these statements in turn, each one of ${COMPLETION-CANDIDATES}.")
    private List<BigStatement> statements = List.of();

    @Option(
            names = "--big-rows",
            paramLabel = "N",
            description = "The rows of each big statement, in place of a million times the scale.")
    private @Nullable Integer rows;

    @Option(
            names = "--big-fault",
            split = ",",
            paramLabel = "F",
            description = "Cancel the last big statement, or kill a node while it runs: ${COMPLETION-CANDIDATES}."
                    + " Several go to the last statements, one to each.")
    private List<BigPlan.Blow> blows = List.of();

    @Option(
            names = "--big-fault-after",
            paramLabel = "MS",
            description = "When, from that statement's start. The default is 3,500 for each million rows.")
    private @Nullable Integer blowAfter;

    /** The scenario to play, if the user named none. */
    Scenario usualScenario() {
        return statements.isEmpty() ? Scenario.STEADY : Scenario.BIG;
    }

    BigPlan plan(Scenario scenario, double scale) {
        require(statements.isEmpty() || scenario == Scenario.BIG, "--big is for the scenario big, not " + scenario);
        List<BigStatement> chosen = statements.isEmpty() ? scenario.bigStatements() : statements;
        if (chosen.isEmpty()) {
            require(rows == null && blows.isEmpty() && blowAfter == null, "--big-rows and --big-fault need --big");
            return BigPlan.NONE;
        }
        int count = rows == null ? (int) Math.ceil(USUAL_ROWS * scale) : rows;
        require(count >= 1 && count <= Batch.MOST_ROWS, "--big-rows must be from 1 to " + Batch.MOST_ROWS);
        require(
                blowAfter == null || (!blows.isEmpty() && blowAfter >= 0),
                "--big-fault-after needs --big-fault, and can't be negative");
        Duration after = blowAfter == null ? Duration.ofNanos(USUAL_NANOS_A_ROW * count) : Duration.ofMillis(blowAfter);
        require(blows.size() <= chosen.size(), "--big-fault has more faults than there are statements");
        BigPlan plan = new BigPlan(chosen, count, blows, after);
        require(plan.outlastsAborts(), "--big-fault can abort only an update, or the last statement");
        require(plan.isPossible(), "in --big, only copy can follow delete, and copy can follow nothing else");
        return plan;
    }
}
