package io.freshet.source.voter;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.codec.Codec;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The made-up requests of a {@link Rehearsal}: small writes by key, alone and in pipelines, as busy writers send them. */
final class RehearsedRequests {
    /** Every other request is a pipeline of so many. */
    private static final int PIPELINE = 4;

    /** A row's next change comes so many transactions after its last. */
    private static final int ROWS_IN_USE = 500;

    private static final List<SqlType> TYPES =
            List.of(SqlType.INT8, SqlType.TEXT, SqlType.INT4, SqlType.TIMESTAMPTZ, SqlType.numeric(12, 2));
    private static final TableDef TABLE = new TableDef(
            1,
            "rehearsal",
            "rows",
            IntStream.range(0, TYPES.size())
                    .mapToObj(column -> ColumnDef.of("c" + column, TYPES.get(column)))
                    .toList(),
            List.of(0));

    private final List<Write> writes = writes();
    private final BitSet sent = new BitSet();
    private long requests;
    private long transactions;

    long transactions() {
        return transactions;
    }

    /** The next one, as it would come off the wire. Every earlier one than {@code answeredBelow} has had its answer. */
    WriterProtocol.Request next(long answeredBelow) {
        long id = requests++;
        List<WriterProtocol.Step> first = nextTransaction();
        List<WriterProtocol.Follower> followers = id % 2 == 0 ? null : new ArrayList<>();
        while (followers != null && followers.size() < PIPELINE - 1) {
            followers.add(new WriterProtocol.Follower(nextTransaction()));
        }
        Stamp stamp = new Stamp(id, answeredBelow, id % 16 < 2 ? Stamp.Attempt.REPEAT : Stamp.Attempt.FIRST);
        Codec<WriterProtocol.Request> codec = WriterProtocol.PROTOCOL.requests();
        return codec.decode(codec.encode(new WriterProtocol.Run(
                stamp, id, 0, first, WriterProtocol.Then.COMMIT, null, 0, false, null, followers)));
    }

    /** Each row goes through all the writes in turn. */
    private List<WriterProtocol.Step> nextTransaction() {
        long number = transactions++;
        long round = number / writes.size();
        int kind = (int) (number % writes.size());
        long key = round - (long) kind * ROWS_IN_USE / writes.size();
        return round % 8 == 0 && kind == 1 ? List.of(step(kind, key), step(kind, key + 1)) : List.of(step(kind, key));
    }

    private WriterProtocol.Step step(int slot, long key) {
        Datum name = key % 5 == 0 ? Datum.NULL : Datum.of("row " + transactions);
        byte[] parameters = Datum.toRow(
                List.of(Datum.of(key), name, Datum.of(transactions % 1000), Datum.of(transactions * 1_000_000_000)));
        WriterProtocol.Template template = sent.get(slot) ? null : new WriterProtocol.WriteTemplate(writes.get(slot));
        sent.set(slot);
        return new WriterProtocol.Step(slot, template, parameters, 0, null, null, null);
    }

    private static List<Write> writes() {
        Expr.Column sum = new Expr.Column(4, TYPES.get(4));
        Expr amount = new Expr.Cast(parameter(2), sum.type(), false);
        Expr added = new Expr.Cast(new Expr.Call("+", List.of(sum, amount), SqlType.NUMERIC), sum.type(), false);
        Expr byKey = new Expr.Compare(Comparison.EQUAL, new Expr.Column(0, TYPES.getFirst()), parameter(0));
        return List.of(
                new Write.Insert(
                        TABLE, List.of(List.of(parameter(0), parameter(1), parameter(2), parameter(3), amount))),
                new Write.Update(TABLE, List.of(assignment(1), assignment(2)), byKey),
                new Write.Update(TABLE, List.of(assignment(3), new Write.Assignment(1, Exprs.text("done"))), byKey),
                new Write.Update(TABLE, List.of(new Write.Assignment(sum.index(), added)), byKey),
                new Write.Delete(TABLE, byKey));
    }

    private static Write.Assignment assignment(int column) {
        return new Write.Assignment(column, parameter(column));
    }

    private static Expr parameter(int column) {
        return new Expr.Param(column, TYPES.get(column));
    }
}
