package io.freshet.gateway.wire;

/**
 * Which of a list of values are binary rather than text.
 *
 * @param codes none if all are text, one for all the values, or one for each
 */
public record Formats(boolean[] codes) {
    public static final Formats TEXT = new Formats(new boolean[0]);
    public static final Formats BINARY = new Formats(new boolean[] {true});

    public boolean binary(int index) {
        return codes.length != 0 && codes[codes.length == 1 ? 0 : index];
    }

    /** Whether these formats can describe that many values. */
    public boolean fits(int count) {
        return codes.length <= 1 || codes.length == count;
    }
}
