/**
 * What an authority node does for operators and store nodes, with no threads, clocks or network of
 * its own.
 *
 * <p>A change is answered after three steps: the {@code Proposer} commits it, the state machine
 * applies it and names the revision that holds it, and {@code Majority} hears that a majority of
 * caught-up nodes have applied that revision. Any majority that a later barrier asks then includes
 * one of them. A read waits for the same point, so nobody learns of a fence any earlier.
 */
package dev.cenotaph.authority.service;
