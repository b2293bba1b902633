package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.Plan;
import io.freshet.sql.rel.Lists;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the sources whose values each of a plan's columns is made from. Those that only decide which rows there are don't count. */
final class ColumnSources {
    private final Catalog catalog;
    private final IdentityHashMap<Plan, List<Set<String>>> known = new IdentityHashMap<>();

    ColumnSources(Catalog catalog) {
        this.catalog = catalog;
    }

    List<Set<String>> of(Plan plan) {
        List<Set<String>> found = known.get(plan);
        if (found == null) {
            List<Set<String>> leading = ofLeading(plan);
            found = IntStream.range(0, plan.types().size())
                    .mapToObj(place -> place < leading.size() ? leading.get(place) : Set.<String>of())
                    .toList();
            known.put(plan, found);
        }
        return found;
    }

    /** It may leave out last columns that come from nothing, and may have more than the plan. */
    private List<Set<String>> ofLeading(Plan plan) {
        return switch (plan) {
            case Plan.TableScan scan ->
                Collections.nCopies(plan.types().size(), Set.of(scan.table().source()));
            case Plan.ViewScan scan ->
                catalog.view(scan.viewId()).map(view -> of(view.plan())).orElse(List.of());
            case Plan.SystemScan _, Plan.Values _, Plan.RecursiveScan _ -> List.of();
            case Plan.Filter filter -> of(filter.input());
            case Plan.TopK top -> of(top.input());
            case Plan.Project(Plan input, List<Expr> outputs) ->
                Lists.map(outputs, output -> of(List.of(output), input));
            case Plan.Join join -> Lists.concat(of(join.left()), of(join.right()));
            case Plan.Aggregate groups ->
                Lists.concat(
                        Lists.map(groups.keys(), key -> of(List.of(key), groups.input())),
                        Lists.map(groups.calls(), call -> of(call.arguments(), groups.input())));
            case Plan.Window window ->
                Lists.concat(
                        of(window.input()), Lists.map(window.calls(), call -> of(call.arguments(), window.input())));
            case Plan.Expand(Plan input, List<Expr> arrays) ->
                Lists.concat(of(input), Lists.map(arrays, array -> of(List.of(array), input)));
            case Plan.UnionAll(List<Plan> branches) -> ofAny(branches);
            case Plan.Recursive recursion -> ofAny(List.of(recursion.step(), recursion.base()));
        };
    }

    private Set<String> of(List<Expr> values, Plan input) {
        return union(
                values.stream().flatMap(value -> Exprs.columns(value).stream().mapToObj(of(input)::get)));
    }

    private List<Set<String>> ofAny(List<Plan> branches) {
        return IntStream.range(0, branches.getFirst().types().size())
                .mapToObj(place ->
                        union(branches.stream().map(branch -> of(branch).get(place))))
                .toList();
    }

    private static Set<String> union(Stream<Set<String>> sets) {
        return sets.flatMap(Set::stream).collect(Collectors.toCollection(TreeSet::new));
    }
}
