package io.freshet.expr.function;

import io.freshet.expr.value.Ascii;
import java.util.Set;

/**
 * What PostgreSQL's {@code to_number} takes from a text. Each part of the template moves it on whether or not the text has that
 * part, so it can pass over a digit or a sign of a text that a person would say fits.
 */
final class NumberReading {
    private final String text;
    private final Set<String> symbols;
    private final int fractionPlaces;
    private final StringBuilder figures = new StringBuilder();
    private int at;
    private char sign = ' ';

    /** @param symbols all those of the template */
    NumberReading(String text, Set<String> symbols, int fractionPlaces) {
        this.text = text;
        this.symbols = symbols;
        this.fractionPlaces = fractionPlaces;
    }

    /** Takes the template's next symbol, or else this much of its own text. */
    void take(String symbol, int characters) {
        switch (symbol) {
            case "9", "0", "." -> takePlace(symbol.equals("."));
            case ",", "G" -> at += next() == ',' && !symbols.contains("FM") ? 1 : 0;
            case "MI", "SG" -> {
                if (next() == '-' || (next() == '+' && symbol.equals("SG"))) {
                    sign = text.charAt(at++);
                } else {
                    passOrnament();
                }
            }
            case "L" -> passOrnament();
            default -> at += characters;
        }
    }

    /** Whether it has found digits, and no more than these before the point. */
    boolean fits(int wholePlaces) {
        int point = figures.indexOf(".");
        return hasDigits() && (point < 0 ? figures.length() : point) <= wholePlaces;
    }

    String number() {
        return (sign == '-' ? "-" : "") + figures;
    }

    private void takePlace(boolean isPoint) {
        at += next() == ' ' ? 1 : 0;
        if (!isPoint && !hasDigits() && takeSign(at)) {
            at++;
        }
        int point = figures.indexOf(".");
        boolean isDigit = Ascii.isDigit(next());
        if (isDigit ? point < 0 || figures.length() - point <= fractionPlaces : next() == '.' && point < 0) {
            figures.append(next());
            if (symbols.contains("S") && hasDigits() && takeSign(at + 1)) {
                at++;
            }
        } else if (hasDigits() && (symbols.contains("MI") || symbols.contains("SG"))) {
            var _ = takeSign(at);
        }
        at++;
    }

    private boolean takeSign(int place) {
        boolean isFirst = sign == ' ' && (charAt(place) == '-' || charAt(place) == '+');
        sign = isFirst ? charAt(place) : sign;
        return isFirst;
    }

    private void passOrnament() {
        at += "0123456789.,+-".indexOf(next()) < 0 ? 1 : 0;
    }

    private boolean hasDigits() {
        return figures.length() > (figures.indexOf(".") < 0 ? 0 : 1);
    }

    private char next() {
        return charAt(at);
    }

    private char charAt(int place) {
        return place < text.length() ? text.charAt(place) : '\0';
    }
}
