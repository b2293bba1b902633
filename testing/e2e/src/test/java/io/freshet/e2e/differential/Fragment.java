package io.freshet.e2e.differential;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A piece of generated SQL, kept as a tree so that it can shrink. One tree renders several variants of a view, which
 * differ only in constants. Fragments are compared by identity: a GROUP BY key is the same object wherever it is used.
 */
final class Fragment {
    static final int VARIANTS = 3;
    static final Fragment EMPTY = of("");

    /** One for each variant, or one for all. Each {@code {}} stands for the next child. */
    private final List<String> templates;

    private final List<Fragment> children;
    private final List<Fragment> simpler;

    private Fragment(List<String> templates, List<Fragment> children, List<Fragment> simpler) {
        this.templates = templates;
        this.children = children;
        this.simpler = simpler;
    }

    static Fragment of(String template, Fragment... children) {
        return new Fragment(List.of(template), List.of(children), List.of());
    }

    static Fragment varying(Supplier<String> constant) {
        return new Fragment(Stream.generate(constant).limit(VARIANTS).toList(), List.of(), List.of());
    }

    static Fragment join(String separator, List<Fragment> items) {
        return of(String.join(separator, Collections.nCopies(items.size(), "{}")), items.toArray(Fragment[]::new));
    }

    /** The same text, which shrinking may replace with any of these. */
    Fragment or(Fragment... alternatives) {
        return new Fragment(
                templates,
                children,
                Stream.concat(Stream.of(alternatives), simpler.stream()).toList());
    }

    Fragment optional() {
        return or(EMPTY);
    }

    String render(int variant) {
        String[] parts = templates.get(variant % templates.size()).split("\\{}", -1);
        StringBuilder text = new StringBuilder(parts[0]);
        for (int i = 0; i < children.size(); i++) {
            text.append(children.get(i).render(variant)).append(parts[i + 1]);
        }
        return text.toString();
    }

    /** Every tree that has one part replaced by something simpler, the biggest parts first. */
    List<Fragment> shrinks() {
        List<Fragment> shrinks = new ArrayList<>();
        for (Deque<Fragment> parts = new ArrayDeque<>(List.of(this)); !parts.isEmpty(); ) {
            Fragment part = parts.removeFirst();
            part.simpler.forEach(replacement -> shrinks.add(replace(part, replacement, new IdentityHashMap<>())));
            parts.addAll(part.children);
        }
        return shrinks;
    }

    private Fragment replace(Fragment part, Fragment replacement, IdentityHashMap<Fragment, Fragment> done) {
        Fragment result = equals(part) ? replacement : done.get(this);
        if (result == null) {
            UnaryOperator<List<Fragment>> all = list ->
                    list.stream().map(f -> f.replace(part, replacement, done)).toList();
            result = new Fragment(templates, all.apply(children), all.apply(simpler));
            done.put(this, result);
        }
        return result;
    }
}
