# Words and shapes at less cost

## Problem

Text with tracking numbers cost several times what prose does, because one unknown word sent its whole document to the server. The cells of every line and polygon were asked for too.
A model that wrote none of the code found both by restoring such shapes.

## Figures

Core-seconds for a GB of documents of 1 KB, Cutline's plus the server's, without the compiler's time. Each is a build of 100 MB on four threads that asks MongoDB 8.0.23, with two other indexes and no word known beforehand.
Old and new ran side by side on an overloaded machine, each with a server of its own. The old figures for letters and polygons are from 25 MB. The new code also has the build by stretches, which is no part of this entry.

| Data | Before | After |
|---|---|---|
| No text or geo index | 23, 13, 13 | 15, 15, 12 |
| Prose, 119 entries a document | 163+18, 173+21, 177+21 | 129+6, 109+6, 114+5 |
| With 25 hexadecimal tracking numbers | 197+298, 249+349, 247+374 | 118+25, 123+26, 141+31 |
| With 25 unique tokens of letters alone | 252+308, 271+355, 275+377 | 149+65, 155+68, 179+76 |
| Lines of ten points | 21+156, 23+172, 26+203 | 39+1, 41+1, 51+2 |
| Polygons of nine corners | 26+408, 27+472, 32+515 | 36+2, 37+2, 47+3 |

**Prose was meant to cost half, and costs about 62%.** What is left is flat: about half is the sort, the merge and the read-back, which every entry of any index pays.
The next step would be to carry a term once with a list of its records through the sort, which changes the format of runs.

## Text

| Change | Gain by itself |
|---|---|
| Split once, ask only about the new words, and write keys without a BSON form between | Prose 166, 165, 148 to 149, 140, 131 in Cutline, on 200 MB. Tracking numbers 319+375 to 149+25 in one run, together with the next two rows |
| Ask about 256 words in one string | Not measured alone. A word then costs the server about 3 µs, where [one by itself](index-kinds.md) cost about 7 |
| Ask nothing about an English code that ends as no suffix does | It is most of the difference between tracking numbers and letters above |
| Look up a string's words in three loops, so that the waits for memory overlap | Prose 149, 140, 131 to 131, 128, 119 |
| Sort by radix | Prose 131, 128, 119 to 129, 120, 110. No change without the text index: 11, 9, 10 to 11, 10, 9 |
| Keep a word from its second sighting | Letters 241+82 to 159+70, one run each, the first under a profiler |

The server lists a string's terms, and not which word gave each. A word whose lower case is among them may still have been changed, if another word has it for a stem.
So the words that are missing are asked about alone, and so is any word that turns out to be their term. Those that are left give exactly their own set, so each gives itself.

An English stemmer of Cutline's own would spare the rest of the questions. It stays out, as Snowball's releases differ and a server may be built with any. The rule for codes needs only that suffixes are letters.

## Shapes

| Option | Verdict |
|---|---|
| Store the asked cells with each base | Not built. It changes the stored format, and moves the cost into every backup |
| A Java library of S2 | Not tried. The server has its own copy of the C++ one, and the result depends on the order in which ties leave a heap |
| **Cover the shape in Cutline, and ask when rounding could matter** | Chosen: `index/GeoShape` and `Covering` |

On one face of S2's cube an edge is straight, so a cell meets a shape if a segment meets a box. Each test is made with the box a little larger and a little smaller, and the server is asked if they differ.
It is also asked about a shape on two faces, one within 640 m of the equator, and one whose first cells are in doubt.

1,466,670 random lines, polygons with holes, and sets of both were compared with 7.0.34, 8.0.23 and 8.3.7, a third with each. Some had rounded coordinates. None differed, and another 140,390 were left to the server.
`IndexKindsIT` repeats a small part of that. A build compares its first shapes and one document in 4,096, and gives the index up if a server differs.
