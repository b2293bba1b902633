package io.freshet.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that has taken the place of one with other fields. The codec converts the earlier form as it reads, and writes it until
 * the process speaks the version, so no other code knows of it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Replaces {
    /** A record with at least one field. While the build speaks a version before {@link #since}, it has a constructor that takes the later one, and throws if it can't stand for that. */
    Class<? extends EarlierForm<?>> value();

    /** The cluster version that brought the later form. */
    int since();
}
