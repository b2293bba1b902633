package io.freshet.source.execute;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a few made-up statements on tables of its own. A follower runs none, so without this a failover would have to
 * wait for the evaluator and the codecs to be loaded and linked. It shares nothing, and may run on any thread.
 */
public final class Rehearsal {
    /** Enough for the first compiler and for method handles to be specialised, and too few for the second compiler. */
    private static final int ROUNDS = 300;

    private static final Expr.Column ID = new Expr.Column(0, SqlType.INT8);
    private static final Expr.Column AMOUNT = new Expr.Column(2, SqlType.numeric(12, 2));
    private static final Expr.Param NUMBER = new Expr.Param(0, SqlType.INT8);
    private static final TableDef TABLE = new TableDef(
            1,
            "rehearsal",
            "rows",
            List.of(
                    ColumnDef.of("id", ID.type()),
                    ColumnDef.of("name", SqlType.TEXT),
                    ColumnDef.of("amount", AMOUNT.type())),
            List.of(0));

    private Rehearsal() {}

    public static void run() {
        Database database = new Database(Database.Use.VOTER, new LogPoint(0, 0, 0));
        ExecutionContext context = new ExecutionContext(
                database,
                _ -> null,
                _ -> 0,
                new RecentWrites(0),
                new IndexAdvisor(_ -> {}, () -> {}),
                new ReturnedRows(Long.MAX_VALUE),
                List.of(),
                (_, _) -> {},
                Long.MAX_VALUE);
        List<Statement> statements = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            List<Job.Call> calls = new ArrayList<>();
            for (WriterProtocol.Step step : request(round).steps()) {
                if (step.template() != null) {
                    statements.add(new Statement(step.template()));
                }
                calls.add(new Job.Call(statements.get(step.slot()), step));
            }
            commit(new Job(new Workspace(context, false), calls), database);
        }
    }

    /** A request as it would come off the wire. */
    private static WriterProtocol.Run request(long round) {
        List<WriterProtocol.Step> steps = new ArrayList<>();
        byte[] parameters = Datum.toRow(List.of(Datum.of(round)));
        for (Write write : writes()) {
            WriterProtocol.Template template = round == 0 ? new WriterProtocol.WriteTemplate(write) : null;
            steps.add(new WriterProtocol.Step(steps.size(), template, parameters, 0, null, null, null));
        }
        Codec<WriterProtocol.Request> codec = WriterProtocol.PROTOCOL.requests();
        return (WriterProtocol.Run) codec.decode(codec.encode(new WriterProtocol.Run(
                new Stamp(0, 0, Stamp.Attempt.FIRST),
                0,
                0,
                steps,
                WriterProtocol.Then.COMMIT,
                null,
                0,
                false,
                null,
                null)));
    }

    private static List<Write> writes() {
        Expr amount = new Expr.Cast(NUMBER, AMOUNT.type(), false);
        Expr doubled =
                new Expr.Cast(new Expr.Call("+", List.of(AMOUNT, AMOUNT), SqlType.NUMERIC), AMOUNT.type(), false);
        Expr byKey = new Expr.Compare(Comparison.EQUAL, ID, NUMBER);
        return List.of(
                new Write.Insert(TABLE, List.of(List.of(NUMBER, Exprs.text("name"), amount))),
                new Write.Update(TABLE, List.of(new Write.Assignment(AMOUNT.index(), doubled)), byKey),
                new Write.Delete(TABLE, new Expr.Compare(Comparison.EQUAL, AMOUNT, amount)));
    }

    private static void commit(Job job, Database database) {
        boolean ended = job.advance(new Turn(Turn.Kind.ONLY));
        Check.that(ended && job.error() == null, "a rehearsed transaction failed: %s", job.error());
        RowBuilder changes = new RowBuilder();
        for (NetChanges net = job.workspace().changes(); net.hasMore(); ) {
            net.nextPage((table, key, oldRow, newRow) -> Changes.append(changes, table, key, oldRow, newRow));
        }
        Changes.of(changes.toBytes()).forEach(database::write);
        WriterProtocol.PROTOCOL.replies().encode(new WriterProtocol.Done(0, job.effects(), 1, false, null, null));
    }
}
