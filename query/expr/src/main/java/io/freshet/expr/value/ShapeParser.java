package io.freshet.expr.value;

import io.freshet.expr.TypeKind;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the numbers of a point, box, polygon or circle, in which most brackets may be left out. */
final class ShapeParser {
    private static final Pattern NUMBER =
            Pattern.compile("(?i)[+-]?+((\\d++\\.?+\\d*+|\\.\\d++)(e[+-]?+\\d++)?+|infinity|inf|nan)");
    private static final FloatType FLOAT = new FloatType(false);

    private final TypeKind kind;
    private final String text;
    private final DoubleArrayList numbers = new DoubleArrayList();
    private int at;

    private ShapeParser(TypeKind kind, String text) {
        this.kind = kind;
        this.text = text;
    }

    static double[] parse(TypeKind kind, String text) {
        ShapeParser parser = new ShapeParser(kind, text);
        switch (kind) {
            case POINT -> parser.point();
            case BOX -> parser.points(2);
            case CIRCLE -> parser.circle();
            default -> {
                long commas = text.chars().filter(c -> c == ',').count();
                parser.require(commas % 2 == 1);
                parser.points((commas + 1) / 2);
            }
        }
        parser.require(parser.skipSpace() == text.length());
        return parser.numbers.toDoubleArray();
    }

    private void points(long count) {
        boolean enclosed = seesTwoBrackets() || text.lastIndexOf('(') == skipSpace();
        require(!enclosed || accept('('));
        for (long i = 0; i < count; i++) {
            point();
            accept(',');
        }
        require(!enclosed || accept(')'));
    }

    private void circle() {
        boolean enclosed = accept('<') || (seesTwoBrackets() && accept('('));
        point();
        accept(',');
        number();
        require(!(numbers.getDouble(2) < 0) && (!enclosed || accept(')') || accept('>')));
    }

    private void point() {
        boolean enclosed = accept('(');
        number();
        require(accept(','));
        number();
        require(!enclosed || accept(')'));
    }

    private void number() {
        Matcher number = NUMBER.matcher(text).region(skipSpace(), text.length());
        require(number.lookingAt());
        at = number.end();
        numbers.add(Double.longBitsToDouble(FLOAT.parse(number.group()).word()));
    }

    private boolean seesTwoBrackets() {
        int start = at;
        boolean two = accept('(') && text.startsWith("(", skipSpace());
        at = start;
        return two;
    }

    private boolean accept(char wanted) {
        boolean seen = skipSpace() < text.length() && text.charAt(at) == wanted;
        at += seen ? 1 : 0;
        return seen;
    }

    private int skipSpace() {
        while (at < text.length() && Ascii.isSpace(text.charAt(at))) {
            at++;
        }
        return at;
    }

    private void require(boolean valid) {
        if (!valid) {
            throw Errors.invalidSyntax(kind.sqlName(), text);
        }
    }
}
