package io.freshet.expr.regex;

import io.freshet.expr.regex.Term.Greed;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a pattern that is given its share of a match as a whole. Earlier parts choose first, each by its own greed.
 * Neighbours form one part as long as they hold no group and don't disagree in greed.
 */
final class Part {
    private static final int MAX_PARTS_IN_SEQUENCE = 1000;

    final Term term;
    final List<Part> parts;
    final Greed greed;

    /** Whether it holds a group or a back reference, so that its share must be divided further. */
    final boolean divisible;

    private final boolean mixed;
    private volatile @Nullable Automaton forward;
    private volatile @Nullable Automaton backward;

    private Part(Term term, List<Part> parts, Greed greed) {
        this.term = term;
        this.parts = parts;
        this.greed = greed;
        this.divisible = term instanceof Term.Group
                || term instanceof Term.BackReference
                || parts.stream().anyMatch(part -> part.divisible);
        this.mixed = parts.stream().anyMatch(part -> part.mixed || part.greed.or(greed) != greed);
    }

    static Part of(Term term) {
        return switch (term) {
            case Term.Chars _, Term.Anchor _, Term.Look _, Term.BackReference _ ->
                new Part(term, List.of(), Greed.NONE);
            case Term.Group group -> {
                Part body = of(group.body());
                yield new Part(term, List.of(body), body.greed);
            }
            case Term.Choice(List<Term> branches) ->
                new Part(term, branches.stream().map(Part::of).toList(), Greed.LONGEST);
            case Term.Sequence sequence -> sequence(sequence);
            case Term.Repeat repeat -> repeat(repeat);
        };
    }

    Automaton forward() {
        Automaton known = forward;
        if (known == null) {
            known = new Automaton(term, false);
            forward = known;
        }
        return known;
    }

    Automaton backward() {
        Automaton known = backward;
        if (known == null) {
            known = new Automaton(term, true);
            backward = known;
        }
        return known;
    }

    private static Part sequence(Term.Sequence sequence) {
        List<Part> parts = new ArrayList<>();
        List<Term> run = new ArrayList<>();
        Greed greed = Greed.NONE;
        for (Term term : sequence.terms()) {
            Part part = of(term);
            if (part.divisible || part.mixed || part.greed.or(greed) != greed.or(part.greed)) {
                endRun(run, greed, parts);
                greed = Greed.NONE;
                parts.add(part);
            } else {
                run.add(term);
                greed = greed.or(part.greed);
            }
        }
        endRun(run, greed, parts);
        if (parts.size() > MAX_PARTS_IN_SEQUENCE) {
            throw Term.tooComplex();
        }
        return new Part(sequence, parts, parts.stream().map(part -> part.greed).reduce(Greed.NONE, Greed::or));
    }

    private static void endRun(List<Term> run, Greed greed, List<Part> parts) {
        if (!run.isEmpty()) {
            parts.add(new Part(new Term.Sequence(List.copyOf(run)), List.of(), greed));
            run.clear();
        }
    }

    /** Only the last repetition's groups count. If there must be one, all those before it are a part that chooses first. */
    private static Part repeat(Term.Repeat repeat) {
        Part body = of(repeat.body());
        Greed greed = repeat.greed().or(body.greed);
        if (repeat.least() == 0 || !body.divisible || body.refersBack()) {
            return new Part(repeat, List.of(body), greed);
        }
        int most = repeat.most() == Term.Repeat.UNBOUNDED ? repeat.most() : repeat.most() - 1;
        Term earlier = new Term.Repeat(repeat.body(), repeat.least() - 1, most, greed);
        return new Part(new Term.Sequence(List.of(repeat)), List.of(new Part(earlier, List.of(), greed), body), greed);
    }

    boolean refersBack() {
        return term instanceof Term.BackReference || parts.stream().anyMatch(Part::refersBack);
    }
}
