package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Exprs;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Works out which of its inputs' columns a node needs in order to give the columns that are needed of it. */
final class Demand {
    private Demand() {}

    static List<BitSet> of(Node node, BitSet live) {
        return IntStream.range(0, node.inputs().size())
                .mapToObj(side -> of(node, live, side))
                .toList();
    }

    private static BitSet of(Node node, BitSet live, int side) {
        int width = node.inputs().get(side).width();
        BitSet read = live.get(0, width);
        switch (node.op()) {
            case Op.Source _, Op.Constant _, Op.Clock _, Op.Feedback _, Op.Union _, Op.Boundary _, Op.Broadcast _ -> {}
            case Op.Filter filter -> {
                filter.conditions().forEach(condition -> read.or(Exprs.columns(condition.expr())));
                addTag(filter.audience(), read);
            }
            case Op.Project project -> {
                read.clear();
                live.stream()
                        .forEach(column ->
                                read.or(Exprs.columns(project.outputs().get(column))));
            }
            case Op.Lookup lookup -> lookup.keys().forEach(read::set);
            case Op.Expand expand -> expand.arrays().forEach(read::set);
            case Op.Exchange exchange -> exchange.keys().forEach(read::set);
            case Op.Index index -> index.keys().forEach(read::set);
            case Op.Join join -> {
                if (side == 1) {
                    read.clear();
                    read.or(live.get(node.input().width(), node.input().width() + width));
                }
                join.columns(side).forEach(read::set);
                if (join.band() != null) {
                    join.band().columns(side).forEach(read::set);
                }
            }
            case Op.Aggregate aggregate -> {
                read.clear();
                aggregate.keys().forEach(read::set);
                live.get(aggregate.keys().size(), node.width()).stream()
                        .forEach(fold -> aggregate.folds().get(fold).columns().forEach(read::set));
            }
            case Op.GroupJoin fused -> {
                Node join = node.unfused();
                BitSet joined = of(join, live, side);
                return side == fused.side() ? of(join.inputs().get(side), joined, 0) : joined;
            }
            case Op.TopK top -> {
                read.set(0, top.ties() ? width : 0);
                top.partition().forEach(read::set);
                top.order().forEach(key -> read.set(key.column()));
            }
            case Op.Window window -> {
                read.set(0, window.ties() ? width : 0);
                window.partition().forEach(read::set);
                window.order().forEach(key -> read.set(key.column()));
                window.functions().forEach(function -> function.columns().forEach(read::set));
            }
            case Op.Threshold threshold -> {
                if (side == 0) {
                    read.set(threshold.column());
                    threshold.keys().forEach(read::set);
                } else {
                    read.set(0, width);
                }
            }
            case Op.Fixpoint _ -> read.set(0, width);
            case Op.Sentry sentry -> read.set(sentry.column());
            case Op.Output output -> {
                read.set(0, output.width());
                addTag(output.audience(), read);
            }
        }
        return read;
    }

    private static void addTag(Audience audience, BitSet read) {
        if (audience.tagColumn() != Audience.UNTAGGED) {
            read.set(audience.tagColumn());
        }
    }
}
