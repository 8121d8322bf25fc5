/**
 * What a plug-in implements to let the hubs serve a new kind of store. A hub finds each {@link
 * dev.cenotaph.hub.connector.Connector} on its class path with {@link java.util.ServiceLoader}.
 */
package dev.cenotaph.hub.connector;
