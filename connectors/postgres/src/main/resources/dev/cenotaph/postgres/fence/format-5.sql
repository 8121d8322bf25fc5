-- What format 5 changes in the tables of format 4. It runs once, with the fence off and before the functions are defined.
UPDATE cenotaph.state SET format = 5;

DROP TABLE IF EXISTS cenotaph.renaming;
