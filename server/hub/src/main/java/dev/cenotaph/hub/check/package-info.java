/**
 * Tests a service's deployment by playing the hub. {@code PlayedGate} answers the service's calls,
 * {@code Deployment} makes the hub's, and {@code ServiceCheck} runs the checks.
 *
 * <p>A sound service passes each check however slowly it runs. Time only decides whether a race is
 * met.
 */
package dev.cenotaph.hub.check;
