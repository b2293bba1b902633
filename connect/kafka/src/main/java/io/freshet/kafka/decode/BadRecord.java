package io.freshet.kafka.decode;

/** Why a record can't become a row. It is the record's fault, and would be the same at any other time. */
final class BadRecord extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRecord(String reason) {
        super(reason, null, false, false);
    }

    String reason() {
        return String.valueOf(getMessage());
    }
}
