/** Tests that read the manual's pages: their examples give what they show, and their links lead somewhere. */
package io.freshet.e2e.manual;
