/** MySQL sources, on real servers. */
package io.freshet.e2e.mysql;
