package io.freshet.expr.regex;

import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.regex.Term.Anchor;
import io.freshet.expr.regex.Term.Greed;
import io.freshet.expr.regex.Term.Repeat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads PostgreSQL's "advanced" regular expressions. */
final class PatternParser {
    private static final int MAX_DEPTH = 250;
    private static final int MAX_REPEAT = 255;
    private static final int MAX_ATOMS = 100_000;

    /** Each of these can go on to any later one, and PostgreSQL gives up at about this many too. */
    private static final int MAX_OPTIONAL_IN_A_ROW = 1600;

    private static final String NO_OPERAND = "quantifier operand invalid";
    private static final String UNBALANCED = "parentheses () not balanced";
    private static final String BAD_COUNT = "invalid repetition count(s)";

    private final PatternText in;
    private final CharacterParser characters;

    /** Each group's body, once it is closed. */
    private final List<@Nullable Term> groups = new ArrayList<>();

    private int depth;
    private int looks;
    private int atoms;

    PatternParser(PatternText in, Alphabet alphabet) {
        this.in = in;
        this.characters = new CharacterParser(in, alphabet);
    }

    Term parse() {
        Term term = choice();
        PatternText.require(in.atEnd(), UNBALANCED);
        return term;
    }

    int groups() {
        return groups.size();
    }

    private Term choice() {
        List<Term> branches = new ArrayList<>();
        do {
            branches.add(in.literal ? literal() : sequence());
        } while (in.accept("|"));
        return branches.size() == 1 ? branches.getFirst() : new Term.Choice(branches);
    }

    private Term literal() {
        List<Term> terms = new ArrayList<>();
        while (!in.atEnd()) {
            terms.add(counted(characters.plain(in.take())));
        }
        return new Term.Sequence(terms);
    }

    private Term sequence() {
        List<Term> terms = new ArrayList<>();
        int optional = 0;
        for (in.skipComments(); !in.atEnd() && !in.sees("|") && !in.sees(")"); in.skipComments()) {
            Term constraint = constraint();
            terms.add(counted(constraint != null ? constraint : quantified(atom())));
            optional = terms.getLast() instanceof Repeat repeat && repeat.least() == 0 ? optional + 1 : 0;
            if (optional > MAX_OPTIONAL_IN_A_ROW) {
                throw Term.tooComplex();
            }
        }
        return new Term.Sequence(terms);
    }

    private Term counted(Term term) {
        if (++atoms > MAX_ATOMS) {
            throw Term.tooComplex();
        }
        return term;
    }

    private @Nullable Term constraint() {
        if (in.accept("^")) {
            return in.anchorsAtLines ? Anchor.LINE_START : Anchor.TEXT_START;
        } else if (in.accept("$")) {
            return in.anchorsAtLines ? Anchor.LINE_END : Anchor.TEXT_END;
        } else if (in.accept("\\A")) {
            return Anchor.TEXT_START;
        } else if (in.accept("\\Z")) {
            return Anchor.TEXT_END;
        } else if (in.accept("\\m") || in.accept("[[:<:]]")) {
            return Anchor.WORD_START;
        } else if (in.accept("\\M") || in.accept("[[:>:]]")) {
            return Anchor.WORD_END;
        } else if (in.accept("\\y")) {
            return Anchor.WORD_EDGE;
        } else if (in.accept("\\Y")) {
            return Anchor.NO_WORD_EDGE;
        }
        for (String opening : List.of("(?=", "(?!", "(?<=", "(?<!")) {
            if (in.accept(opening)) {
                looks++;
                Automaton body = new Automaton(inside(), !opening.contains("<"));
                looks--;
                atoms += body.size();
                return new Term.Look(body, opening.endsWith("!"));
            }
        }
        return null;
    }

    private Term atom() {
        PatternText.require("*+?".indexOf(in.peek()) < 0 && !acceptBound(), NO_OPERAND);
        if (in.accept("(?:") || (looks > 0 && in.accept("("))) {
            return inside();
        } else if (in.accept("(")) {
            groups.add(null);
            int number = groups.size();
            Term body = inside();
            groups.set(number - 1, body);
            return new Term.Group(number, body);
        } else if (in.accept("\\")) {
            Term reference = backReference();
            return reference != null ? reference : characters.escape();
        }
        return in.accept("[") ? characters.bracket() : in.accept(".") ? characters.any() : characters.plain(in.take());
    }

    private Term inside() {
        if (++depth > MAX_DEPTH) {
            throw Term.tooComplex();
        }
        Term body = choice();
        PatternText.require(in.accept(")"), UNBALANCED);
        depth--;
        return body;
    }

    /** Several digits are a group's number only if there are that many groups so far, and otherwise octal. */
    private @Nullable Term backReference() {
        int start = in.at;
        int number = in.sees("0") ? -1 : in.number(10, 1, 255);
        if (number < 0 || (number > 9 && number > groups.size())) {
            in.at = start;
            return null;
        }
        Term body = looks > 0 || number > groups.size() ? null : groups.get(number - 1);
        if (body == null) {
            throw Term.invalid("invalid backreference number");
        }
        return new Term.BackReference(number, body);
    }

    private Term quantified(Term atom) {
        in.skipComments();
        int least = in.sees("+") ? 1 : 0;
        int most = in.sees("?") ? 1 : Repeat.UNBOUNDED;
        boolean fixed = false;
        if (acceptBound()) {
            least = count();
            fixed = !in.accept(",");
            in.skipComments();
            most = fixed ? least : in.seesDigit(10) ? count() : Repeat.UNBOUNDED;
            PatternText.require(!in.atEnd(), "braces {} not balanced");
            PatternText.require(in.accept("}") && least <= most, BAD_COUNT);
        } else if (!in.accept("*") && !in.accept("+") && !in.accept("?")) {
            return atom;
        }
        Greed greed = in.accept("?") ? Greed.SHORTEST : Greed.LONGEST;
        return most == 0 ? new Term.Sequence(List.of()) : new Repeat(atom, least, most, fixed ? Greed.NONE : greed);
    }

    /** A brace that no digit follows is a plain character. */
    private boolean acceptBound() {
        int start = in.at;
        if (in.accept("{")) {
            in.skipComments();
        }
        boolean bound = in.at > start && in.seesDigit(10);
        in.at = bound ? in.at : start;
        return bound;
    }

    private int count() {
        int count = in.number(10, 1, Integer.MAX_VALUE);
        PatternText.require(count <= MAX_REPEAT, BAD_COUNT);
        in.skipComments();
        return count;
    }
}
