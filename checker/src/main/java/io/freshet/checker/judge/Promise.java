package io.freshet.checker.judge;

/** What can be broken. The README gives each one's wording, and the check that covers it. */
public enum Promise {
    SAVED_ONCE,
    NEVER_LATE,
    XACT_STATUS,
    POSITIONS,
    KEPT_LOG,
    SERIALIZABLE,
    EXACT,
    REAL_MOMENT,
    ORDERED,
    FORWARD,
    MIN_FRONTIER,
    ONE_MOMENT,
    PRESENT_STATE,
    RESUMABLE,
    ATOMIC,
    CATALOG,
    REPLACED,
    ALTERED,
    MEMBERSHIP,
    RESTORED,
    CLEAR_ERRORS,
    LUMEN,
    FRESH,
    WRITES_RESUME,
    SAYS_WHY,
    TRUE_LAG,
    STATUS_ANSWERS,
    RECOVERS,
    STAYS_UP
}
