package io.freshet.checker.trial;

/** A trial could not get as far as its question, so it neither passes nor fails. */
final class Unreached extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unreached(String why) {
        super(why);
    }
}
