package io.freshet.dataflow.lower;

import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.ViewDef;
import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A followed table holds an ERROR in place of a value that can't be kept. Plans take a scan's columns for sound, since guarding
 * them where they are used would keep similar views from sharing a lookup. So a sentry beside the scan fails each view that
 * filters, joins, groups or sorts by such a column. One that only passes the value on raises it in its output.
 */
public final class Sentries {
    /** The places of the views that depend on a relation, and of those whose rows each of its columns helps to decide. */
    private record Readers(BitSet all, SortedMap<Integer, BitSet> byColumn) {
        Readers() {
            this(new BitSet(), new TreeMap<>());
        }
    }

    private final Set<Plan> followed;
    private final Map<Plan, Readers> ofScans = new LinkedHashMap<>();
    private final Map<Long, Readers> ofViews = new HashMap<>();

    private Sentries(Set<Plan> followed) {
        this.followed = followed;
    }

    /** The scans of followed tables in these plans. */
    public static Set<Plan> followedIn(Stream<Plan> plans) {
        return plans.flatMap(plan -> plan.find(Plan.TableScan.class).stream())
                .filter(scan -> scan.table().upstream() != null)
                .collect(Collectors.toSet());
    }

    /** Those of one query, whose {@code followed} leaves have the rows of followed tables. */
    public static List<Node> ofQuery(Graph graph, Plan plan, Set<Plan> followed) {
        if (followed.isEmpty()) {
            return List.of();
        }
        Sentries sentries = new Sentries(followed);
        Readers query = new Readers();
        query.all.set(0);
        sentries.trace(plan, query);
        return sentries.nodes(graph, new Lowering(graph, List.of()));
    }

    /** Those of some views, which {@code lowered} has with all that they read, each after its inputs. */
    public static List<Node> ofViews(Graph graph, Lowering lowering, List<ViewDef> views, List<ViewDef> lowered) {
        Set<Plan> followed = followedIn(lowered.stream().map(ViewDef::plan));
        if (followed.isEmpty()) {
            return List.of();
        }
        Sentries sentries = new Sentries(followed);
        for (int place = 0; place < views.size(); place++) {
            sentries.readersOf(views.get(place).id()).all.set(place);
        }
        lowered.reversed().forEach(view -> sentries.trace(view.plan(), sentries.readersOf(view.id())));
        return sentries.nodes(graph, lowering);
    }

    private Readers readersOf(long view) {
        return ofViews.computeIfAbsent(view, _ -> new Readers());
    }

    private void trace(Plan plan, Readers readers) {
        trace(plan, new BitSet(), readers.all);
        readers.byColumn.forEach((column, views) -> {
            BitSet one = new BitSet();
            one.set(column);
            trace(plan, one, views);
        });
    }

    private void trace(Plan plan, BitSet needed, BitSet views) {
        DecidingColumns.ofLeaves(plan, needed).forEach((leaf, used) -> {
            if (followed.contains(leaf)) {
                add(ofScans.computeIfAbsent(leaf, _ -> new Readers()), withDeclaredKey(leaf, used), views);
            } else if (leaf instanceof Plan.ViewScan scan) {
                add(readersOf(scan.viewId()), used, views);
            }
        });
    }

    private static BitSet withDeclaredKey(Plan leaf, BitSet used) {
        BitSet guarded = (BitSet) used.clone();
        if (leaf instanceof Plan.TableScan scan) {
            DeclaredTables.guardOf(scan.table()).ifPresent(guarded::set);
        }
        return guarded;
    }

    private static void add(Readers readers, BitSet columns, BitSet views) {
        readers.all.or(views);
        columns.stream()
                .forEach(column -> readers.byColumn
                        .computeIfAbsent(column, _ -> new BitSet())
                        .or(views));
    }

    private List<Node> nodes(Graph graph, Lowering lowering) {
        List<Node> nodes = new ArrayList<>();
        ofScans.forEach((scan, readers) -> readers.byColumn.forEach((column, views) -> {
            Audience audience = new Audience(
                    Audience.UNTAGGED, List.of(views.stream().boxed().toList()));
            nodes.add(graph.add(new Op.Sentry(column, audience), lowering.lower(scan)));
        }));
        return nodes;
    }
}
