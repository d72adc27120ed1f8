/** Is told of a look at one field of an object. With no name it is at the list of them all, or is a change. */
export type OnLook = (name?: string) => void;

/**
 * Gives an object that is the same as another to a reducer, and tells of each look into it. To pass it on, as `combineReducers`
 * does, is no look. Nor are Immer's questions: whether it is a draft, or frozen.
 */
export function watch(target: object, onLook: OnLook): object {
  /** `Object.isFrozen` asks whether fields can be added, then for their list, and then for each. */
  let isAskedIfFrozen = false;
  let fieldsToAskFor = 0;
  const look = (name?: string | symbol): object => {
    [isAskedIfFrozen, fieldsToAskFor] = [false, 0];
    if (typeof name !== "symbol") onLook(name);
    else if (name === Symbol.iterator) onLook();
    return target;
  };
  const isFrozen = Object.isFrozen(target);
  return new Proxy(target, {
    get: (_, name): unknown => Reflect.get(look(name), name),
    has: (_, name) => Reflect.has(look(name), name),
    set: (_, name, value) => Reflect.set(look(), name, value),
    defineProperty: (_, name, field) => Reflect.defineProperty(look(), name, field),
    deleteProperty: (_, name) => Reflect.deleteProperty(look(), name),
    preventExtensions: () => Reflect.preventExtensions(isFrozen ? target : look()),
    isExtensible() {
      isAskedIfFrozen = isFrozen;
      return Reflect.isExtensible(target);
    },
    ownKeys() {
      const names = Reflect.ownKeys(isAskedIfFrozen ? target : look());
      [isAskedIfFrozen, fieldsToAskFor] = [false, isAskedIfFrozen ? names.length : 0];
      return names;
    },
    getOwnPropertyDescriptor: (_, name) => Reflect.getOwnPropertyDescriptor(fieldsToAskFor-- > 0 ? target : look(name), name),
  });
}

/** Immer asks any object for its `__proto__`, which would give all events a key in common. */
export const isInherited = (collection: object, name: string): boolean => name in collection && !Object.hasOwn(collection, name);
